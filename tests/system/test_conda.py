"""conda-forge builds Python against an old C library, which leaves out some of the standard library's functions."""

import ast
import contextlib
import site
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

import pytest

import slicefarm
from tests.system.farm import Farm
from tests.system.scans import random_scan
from tests.waiting import eventually

SOURCE = Path(slicefarm.__file__).parent
MISSING = """
import importlib, sys
pairs = (name.split(".") for name in sys.argv[1:])
print(*(f"{module}.{name}" for module, name in pairs if not hasattr(importlib.import_module(module), name)))
"""


@pytest.fixture
def conda_python(request, monkeypatch):
    """It finds this environment's packages."""
    version = f"{sys.version_info.major}.{sys.version_info.minor}"
    if not (python := request.config.rootpath / f".tools/conda-{version}/bin/python").exists():
        pytest.skip("conda-forge's Python is not installed. `make tools` gets it, if micromamba is on PATH")
    monkeypatch.setenv("PYTHONPATH", ":".join([str(SOURCE.parent), *site.getsitepackages()]))
    return str(python)


def standard_names_in(file):
    nodes = list(ast.walk(ast.parse(file.read_text())))
    imported = {alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names}
    modules = imported & sys.stdlib_module_names
    for node in nodes:
        if isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name) and node.value.id in modules:
            yield f"{node.value.id}.{node.attr}"


def missing_in(python, names):
    return subprocess.check_output([python, "-c", MISSING, *names], text=True).split()


def test_it_has_every_standard_name_that_the_source_uses(conda_python):
    names = sorted({name for file in SOURCE.rglob("*.py") for name in standard_names_in(file)})
    assert "os.fsync" in names
    assert missing_in(conda_python, names) == missing_in(sys.executable, names)


def test_a_cluster_under_it_goes_on_without_one_ledger_member(conda_python, start_cluster):
    def ledgers_to_spare():
        return next(role["can_lose"] for role in farm.cluster()["health"]["roles"] if role["role"] == "ledger")

    with patch.object(sys, "executable", conda_python):
        file = start_cluster(coordinators=2, workers=1)
    with contextlib.closing(Farm(file)) as farm:
        assert {node["argv"][0] for node in farm.nodes.values()} == {conda_python}
        eventually(ledgers_to_spare)
        farm.kill("ledger-0")
        eventually(lambda: not ledgers_to_spare())
        for name in ("g/first", "g/second"):
            farm.run(random_scan(name))

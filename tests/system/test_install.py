"""The package works once installed, with only what it declares. These tests fetch its dependencies with pip."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from slicefarm.model.recipe import SOFTWARE

ROOT = Path(__file__).resolve().parents[2]


def run(*argv, cwd):
    result = subprocess.run(argv, cwd=cwd, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout


@pytest.fixture
def sources(tmp_path):
    """A copy of the working tree, with nothing built."""
    built = shutil.ignore_patterns(".*", "*.so", "*.egg-info", "__pycache__", "build", "dist", "vendor")
    return shutil.copytree(ROOT, tmp_path / "sources", ignore=built)


def wheel(sources):
    run(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", "dist", ".", cwd=sources)
    return next(sources.glob("dist/*.whl"))


def git_url(sources):
    author = ["-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], [*author, "commit", "-m", "Sources"]):
        run("git", *arguments, cwd=sources)
    return f"git+{sources.as_uri()}"


@pytest.mark.timeout(900)  # It compiles, and fetches and unpacks every dependency.
@pytest.mark.parametrize("package", [wheel, git_url])
@pytest.mark.long
def test_the_demo_runs_from_an_installed_package_outside_the_checkout(sources, tmp_path, package):
    programs = tmp_path / "venv/bin"
    run(sys.executable, "-m", "venv", "--without-pip", "venv", cwd=tmp_path)
    install = [sys.executable, "-m", "pip", "--python", programs / "python", "install", "--no-compile"]
    run(*install, package(sources), cwd=tmp_path)
    shutil.rmtree(sources)
    assert subprocess.check_output([programs / "slicefarm", "--version"], text=True) == f"{SOFTWARE}\n"
    run(programs / "slicefarm", "demo", cwd=tmp_path)
    assert (tmp_path / "slicefarm-demo.png").read_bytes().startswith(b"\x89PNG")

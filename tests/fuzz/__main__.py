"""Coverage-guided fuzzing, after `pip install atheris`: python -m tests.fuzz TARGET CORPUS -max_total_time=180"""

import sys
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["slicefarm"]):
    from tests.fuzz.targets import TARGETS

function, seeds = TARGETS[sys.argv.pop(1)]
(corpus := Path(sys.argv[1])).mkdir(parents=True, exist_ok=True)
for number, seed in enumerate(seeds):
    (corpus / f"seed-{number}").write_bytes(seed)
atheris.Setup([*sys.argv, f"-artifact_prefix={corpus}-"], function)
atheris.Fuzz()

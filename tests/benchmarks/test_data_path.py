import json
import subprocess
import sys


def test_the_data_path_is_measured_in_every_role(tmp_path):
    small = {"rows": 16, "columns": 64, "fps": 64, "band": 4, "chunk": 16, "warm-s": 1, "seconds": 1}
    flags = [f"--{name}={value}" for name, value in (small | {"data-in": tmp_path}).items()]
    figures = json.loads(subprocess.check_output([sys.executable, "-m", "benchmarks.data_path", "--json", *flags]))
    assert figures["core_s_a_gb"].keys() == {"sender", "fetching", "store", "ledger", "coordinator"}
    assert figures["core_s_a_gb"]["store"] > 0

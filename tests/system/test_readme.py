import os
import pathlib
import re
import subprocess
import sys

ROOT = pathlib.Path(__file__).resolve().parents[2]


def test_the_example_runs(tmp_path):
    example = tmp_path / "example.py"
    example.write_text(re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.S)[1])
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "python")}
    printed = subprocess.check_output([sys.executable, example], env=environment, text=True)
    spend = {0: 0.0, 1: 0.0, 2: 0.0}
    for i in range(1000):
        spend[i % 3] += i / 10
    assert printed.splitlines()[0] == str(spend)
    assert "parallel, native" in printed

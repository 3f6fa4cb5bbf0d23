import subprocess
import sys
from pathlib import Path

DEMO = Path(__file__).parents[2] / "examples/demo.py"


def test_the_demo_is_exact_and_marks_no_line_at_which_no_pass_ran():
    command = [sys.executable, DEMO, "--records=20000", "--nodes=1"]
    text = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert text.count("gives exactly the same") == 3
    assert "return sorted(top, reverse=True)\n\n" in text

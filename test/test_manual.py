"""The pages of the manual that can be run or generated."""
import os
import re
import subprocess

import pytest

from harness import ROOT, SPILLWAY, PortBlock, run_spillway


@pytest.mark.slow
def test_the_tutorial_prints_what_it_shows(tmp_path):
    page = (ROOT / "docs/guide/tutorial.md").read_text()
    ports = PortBlock()
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    once_under_way = 'until psql "$LEDGER" -Atc "SELECT 1 FROM payment LIMIT 1" | grep -q 1; do :; done; kill -9'
    for shown, here in ("/var/tmp/tutorial", tmp_path / "c"), ("build/spillway", SPILLWAY), ("port 6433", f"port {ports.first}"), \
                       ("kill -9", once_under_way):
        script = script.replace(shown, str(here))
    try:
        output = subprocess.run(["bash", "-ec", script], stdout=subprocess.PIPE, text=True, check=True).stdout
    finally:
        run_spillway("down", "--dir", tmp_path / "c", check=False)
        ports.release()
    assert re.search(r"```text\n(.*?)```", page, re.DOTALL)[1] in output


def test_the_generated_lists_are_current():
    environment = {name: value for name, value in os.environ.items() if name != "PYTEST_CURRENT_TEST"}  # That would add the logs.
    lists = subprocess.check_output([ROOT / "tools/generate-lists"], text=True, env=environment)
    assert lists == (ROOT / "docs/reference/lists.md").read_text(), "run `make lists`"

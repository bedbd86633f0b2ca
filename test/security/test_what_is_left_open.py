"""What docs/guide/security.md says that the design leaves open."""
import pytest

from harness.marks import known_bug

SECRET = "q7Zk2Vx9Lm4Rt8Wb"  # Nothing repeats in it, so compression leaves it whole.


@known_bug("rows in the clear")
@pytest.mark.parametrize("place", ["disks", "backup"])
def test_no_file_shows_a_row(cluster, tmp_path, place):
    cluster.sql(f"CREATE TABLE on_{place} AS SELECT '{SECRET}'::text AS secret")
    if place == "backup":
        cluster.run("backup", "--to", tmp_path / "backup")
    files = (tmp_path if place == "backup" else cluster.directory).rglob("*")
    assert not any(SECRET.encode() in file.read_bytes() for file in files if file.is_file())

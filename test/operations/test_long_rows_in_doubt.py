"""A repair keeps the long rows of a quarantined leaf, unless something speaks against them."""
import random

import pytest

from operations.test_bad_redo import spoil

A, B, C = (random.Random(seed).randbytes(5000).hex() for seed in range(3))


@pytest.mark.parametrize("value", [f"'{C}'", "NULL"], ids=["long", "null"])
def test_accept_loss_keeps_sound_rows_of_which_one_long_column_was_updated(start_cluster, value):
    cluster = start_cluster(standbys=0)
    cluster.sql(f"""CREATE TABLE doc (id int PRIMARY KEY, memo text, a text, b text);
                    INSERT INTO doc SELECT id, '', '{A}', '{B}' FROM generate_series(1, 50) id;
                    INSERT INTO doc VALUES (0, 'the row to look for')""")
    cluster.sql(f"UPDATE doc SET a = {value} WHERE id > 0")
    cluster.run("release-page", "--page", spoil(cluster, "change"), "--accept-loss")
    # A chunk of the first may be in the damaged leaf.
    assert cluster.sql(f"SELECT count(*) FROM doc WHERE id > 1 AND a IS NOT DISTINCT FROM {value} AND b = '{B}'") == [(49,)]

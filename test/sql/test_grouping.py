"""GROUP BY, ORDER BY and DISTINCT that go wrong. The expectations are PostgreSQL 15's."""
import pytest

from harness.marks import known_bug


def rows_of(connection, protocol, query):
    raw = connection.pgconn
    result = raw.exec_(query.encode()) if protocol == "simple" else raw.exec_params(query.encode(), [])
    assert not result.error_message, result.error_message
    return [int(result.get_value(row, 0)) for row in range(result.ntuples)]


@pytest.mark.parametrize("protocol", ["extended", "simple"])  # The first is the control.
@pytest.mark.parametrize("clause", ["GROUP BY floor(random() * 20) ORDER BY 1", "ORDER BY floor(random() * 20)"], ids=["group_by", "order_by"])
@known_bug("sql 10", case="group_by-simple")
@known_bug("sql 10", case="order_by-simple")
def test_a_volatile_output_is_the_key_that_repeats_it(connect, protocol, clause):
    """A simple query has its literals turned into parameters, except in GROUP BY and ORDER BY. The output then no longer
    equals the key and is computed anew: groups get wrong and repeated labels, and sorted values come unsorted."""
    values = rows_of(connect(), protocol, f"SELECT floor(random() * 20) FROM generate_series(1, 2000) {clause}")
    assert values == (list(range(20)) if clause.startswith("GROUP") else sorted(values))


@pytest.mark.parametrize("protocol", ["simple", "extended"])  # The first is the control.
@known_bug("sql 10", case="extended")
def test_two_volatile_outputs_stay_two_keys(connect, protocol):
    """Two dice are taken for one key because they are written alike, so they always show the same: 6 groups for 36."""
    dice = "SELECT floor(random() * 6), floor(random() * 6), count(*) FROM generate_series(1, 5000) GROUP BY 1, 2"
    assert len(rows_of(connect(), protocol, dice)) == 36


@pytest.mark.parametrize("step", [
    pytest.param("SELECT {value} FROM generate_series(1, 150) n ORDER BY 1", id="control_sort"),
    pytest.param("SELECT DISTINCT {value} FROM generate_series(1, 150) n", id="distinct"),
    pytest.param("SELECT {value}, count(*) FROM generate_series(1, 150) n GROUP BY 1", id="group_by"),
])
@known_bug("sql 11", case="distinct")
@known_bug("sql 11", case="group_by")
def test_a_grouping_of_long_values_spills_as_a_sort_does(connect, step):
    """docs/sql.md says that a grouping beyond work_mem spills. With the default work_mem and an idle server, one of 150 values
    of 3 MB fails with 53200, because all its runs are merged at once and each reader holds a whole record."""
    query = step.format(value="repeat(md5(n::text), 100000) AS memo")
    assert connect().execute(f"SELECT count(*) FROM ({query}) s").fetchall() == [(150,)]

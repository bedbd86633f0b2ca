"""The checker on records made by hand: it must find each kind of wrong, and allow what is right."""
import pytest

from .checker import check, check_reads_alone
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Transaction

X, Y = 1, 2


def append(key, element):
    return ["append", key, element]


def read(key, elements=""):
    return ["read", key, elements]


def during(start, end, *steps, outcome=ACKNOWLEDGED, sqlstate=None):
    return Transaction(start, end, outcome, list(steps), sqlstate=sqlstate)


def verdict(final_lists, *history):
    return {violation.kind for violation in check(history, final_lists)}


def test_a_serial_history_passes():
    assert not verdict({X: "1 2"}, during(0, 1, append(X, 1)), during(2, 3, read(X, "1"), append(X, 2), read(X, "1 2")),
                       during(4, 5, read(X, "1 2"), read(Y)))


def test_a_read_may_miss_a_commit_that_overlaps_it():
    assert not verdict({X: "1"}, during(0, 3, append(X, 1)), during(2, 4, read(X)))


@pytest.mark.parametrize("final", ["", "1"])
def test_a_commit_of_unknown_fate_may_happen_late_or_never(final):
    assert not verdict({X: final}, during(0, 1, append(X, 1), outcome=UNKNOWN), during(2, 3, read(X)))


def test_an_acknowledged_commit_must_stay():
    assert verdict({}, during(0, 1, append(X, 1))) == {"acknowledged but lost"}


def test_a_refused_commit_must_not_appear():
    assert verdict({X: "1"}, during(0, 1, append(X, 1), outcome=REFUSED, sqlstate="53000")) == {"refused but visible"}


def test_a_commit_of_unknown_fate_is_still_all_or_nothing():
    assert verdict({X: "1"}, during(0, 1, append(X, 1), append(Y, 2), outcome=UNKNOWN)) == {"half applied"}


def test_nothing_is_applied_twice_or_made_up():
    assert verdict({X: "1 1 7"}, during(0, 1, append(X, 1))) == {"applied twice", "never written"}


def test_even_a_refused_transaction_is_shown_nothing_that_is_later_lost():
    assert verdict({}, during(0, 3, append(X, 1), outcome=UNKNOWN),
                   during(1, 2, read(X, "1"), outcome=REFUSED)) == {"read of what never was"}


def test_a_transaction_sees_its_own_writes():
    assert verdict({X: "1"}, during(0, 1, append(X, 1), read(X))) == {"own write not seen"}


def test_a_read_that_begins_after_an_acknowledgement_sees_it():
    assert verdict({X: "1"}, during(0, 1, append(X, 1)), during(2, 3, read(X))) == {"stale read", "dependency cycle"}


def test_what_one_reader_has_seen_no_later_reader_may_miss():
    assert verdict({X: "1"}, during(0, 9, append(X, 1)), during(1, 2, read(X, "1")), during(3, 4, read(X))) == {"dependency cycle"}


def test_write_skew_is_a_cycle():
    assert verdict({X: "1", Y: "2"}, during(0, 1, read(Y), append(X, 1)), during(0, 1, read(X), append(Y, 2))) == {"dependency cycle"}


def test_a_read_of_half_a_commit_is_a_cycle():
    assert verdict({X: "1", Y: "2"}, during(0, 1, append(X, 1), append(Y, 2)), during(0, 1, read(X, "1"), read(Y))) == {"dependency cycle"}


def test_an_error_must_be_one_that_the_documents_name():
    assert verdict({}, during(0, 1, outcome=REFUSED, sqlstate="XX000")) == {"undocumented error"}


def test_without_the_final_lists_reads_must_still_agree_with_each_other():
    history = [during(0, 1, append(X, 1), read(X, " 1")), during(0, 1, append(Y, 2))]
    assert not check_reads_alone(history)
    history.append(during(0, 1, append(X, 3), read(X, " 3")))
    assert [violation.kind for violation in check_reads_alone(history)] == ["reads disagree"]

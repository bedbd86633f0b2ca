"""The checks of the workloads, on records made by hand."""
from . import accounts, bookings, cashiers, daybook, dossiers, grants, invoices, memos, migrations, payrolls, tills, users
from .checker import check_endings
from .connection import Lost, Refused, Silent
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN
from .test_checker import during

TRANSFER = ["transfer", 7, 2]


def verdict(entries, *history, audit=()):
    return {violation.kind for violation in accounts.check(history, {"entries": entries, "audit": audit})}


def test_a_transfer_has_the_fate_that_its_client_was_told():
    for outcome, entries, found in [(ACKNOWLEDGED, {"7": 2}, set()), (UNKNOWN, {"7": 2}, set()), (UNKNOWN, {}, set()),
                                    (ACKNOWLEDGED, {}, {"acknowledged but lost"}), (REFUSED, {"7": 2}, {"refused but visible"}),
                                    (UNKNOWN, {"7": 1}, {"half applied"}), (UNKNOWN, {"7": 4}, {"applied twice"}),
                                    (UNKNOWN, {"8": 2}, {"never written"})]:
        assert verdict(entries, during(0, 1, TRANSFER, outcome=outcome)) == found


def test_an_audit_sees_the_transfers_that_were_acknowledged_before_it():
    assert not verdict({"7": 2}, during(0, 3, TRANSFER), during(2, 4, ["entries", 0]))
    assert verdict({"7": 2}, during(0, 1, TRANSFER), during(2, 4, ["entries", 0])) == {"stale read"}


def test_an_index_agrees_with_its_table_in_a_snapshot_and_at_the_end():
    views = [["seats", "table", "a"], ["seats", "index", "b"]]
    assert verdict({}, during(0, 1, *views, outcome=REFUSED)) == verdict({}, audit=views) == {"views disagree"}


def test_no_snapshot_lacks_a_row_or_a_seat_or_money():
    whole = accounts.ACCOUNTS
    assert not verdict({}, during(0, 1, ["counts", "table", whole, whole, 0]))
    for counts in [whole - 1, whole, 0], [whole, whole - 1, 0], [whole, whole, 1]:
        assert verdict({}, during(0, 1, ["counts", "table", *counts])) == {"impossible snapshot"}


def test_a_sequence_never_repeats_a_number_that_was_shown():
    assert verdict({}, during(0, 1, ["numbers", [1, 2]], outcome=REFUSED), during(2, 3, ["numbers", [2]])) == {"number drawn twice"}


def test_only_a_change_of_seats_may_meet_a_duplicate():
    assert verdict({}, during(0, 1, outcome=REFUSED, sqlstate="23505")) == {"undocumented error"}


def test_a_dropped_user_is_gone_and_any_other_stays():
    def found(final, *steps):
        return {violation.kind for violation in users.check([during(0, 1, ["created", "ann"], *steps)], final)}

    dropped = ["dropping", "ann"], ["dropped", "ann"]
    assert not found(["ann"]) and not found([], *dropped, ["served", False])
    assert found([]) == found(["ann"], *dropped) == {"acknowledged but lost"}
    assert found([], *dropped, ["served", True]) == {"served after revocation"}


def test_a_build_has_the_fate_that_its_client_was_told_and_its_index_agrees_with_its_table():
    def found(builds, *steps, **views):
        final = [["read", 0, builds], ["views", "wallet", {"table": "a", "index": "a", "is_read_by_index": True} | views]]
        return {violation.kind for violation in migrations.check([during(0, 1, ["append", 0, 7], *steps)], final)}

    assert not found(" 7")
    assert found("") == {"acknowledged but lost"} and found(" 7", is_read_by_index=False) == {"half applied"}
    assert found(" 7", index="b") == found(" 7", ["views", "wallet", {"table": "a", "index": "b"}]) == {"views disagree"}


def test_a_statement_has_never_ended_if_its_client_gave_up_on_an_open_connection():
    def found(failure):
        (transaction := during(0, 1)).note_failure(failure, may_commit=False)
        return {violation.kind for violation in check_endings([transaction])}

    assert found(Silent("no answer")) == {"never ended"}
    assert not found(Lost("the connection has ended")) and not found(Refused("40001", "a conflict"))


def test_an_old_snapshot_of_the_daybook_neither_grows_nor_has_half_a_transaction():
    def found(*steps):
        return {violation.kind for violation in daybook.check([during(0, 1, *steps)], {"entries": {}, "audit": []})}

    assert not found(["last", "8"], ["entries", 8], ["last", "8"])
    assert found(["last", "8"], ["last", "16"]) == found(["entries", 7]) == {"impossible snapshot"}


def test_no_snapshot_has_an_orphan_although_a_foreign_key_may_refuse_a_write():
    def found(*history, audit=()):
        return {violation.kind for violation in invoices.check(history, {"entries": {}, "audit": audit})}

    orphan = ["flaws", "invoices without a customer", 1]
    assert not found(during(0, 1, ["flaws", "invoices without a customer", 0], outcome=REFUSED, sqlstate="23503"))
    assert found(during(0, 1, orphan)) == found(audit=[orphan]) == {"broken reference"}
    assert found(during(0, 1, ["transfer", 7, 1])) == {"acknowledged but lost"}


def test_a_booking_that_is_missing_and_a_torn_dossier_are_found():
    def found(workload, *steps):
        return {violation.kind for violation in workload.check([during(0, 1, *steps)], {"entries": {}, "audit": []})}

    assert not found(bookings, ["total", 0], ["purses", bookings.PURSES]) | found(dossiers, ["whole", dossiers.DOSSIERS])
    assert found(bookings, ["total", 7]) == found(bookings, ["purses", bookings.PURSES + 1]) == {"impossible snapshot"}
    assert found(bookings, ["balances", "table", "1"], ["balances", "bookings", "2"]) == {"views disagree"}
    assert found(dossiers, ["whole", dossiers.DOSSIERS - 1]) == {"torn row"}


def test_a_right_is_held_from_its_grant_to_its_revocation():
    def found(is_served, sent, revocation=ACKNOWLEDGED):
        history = [during(2, 3, ["change", "r", True]), during(6, 8, ["change", "r", False], outcome=revocation),
                   during(0, 10, ["use", "r", is_served, sent, sent + 0.5])]
        return {violation.kind for violation in grants.check(history, [])}

    assert not found(False, 1) | found(True, 4) | found(True, 7) | found(False, 7) | found(False, 9) | found(True, 9, UNKNOWN)
    assert found(True, 1) == found(True, 9) == {"served without the right"}
    assert found(False, 4) == found(False, 9, REFUSED) == {"acknowledged but lost"}


def test_an_answer_shows_only_what_lasted_even_if_its_transaction_fails():
    def found(*steps):
        history = [during(0, 1, ["append", "a1", 7]), during(2, 3, *steps, outcome=REFUSED)]
        return {violation.kind for violation in tills.check(history, {"a1": (" 7", "7")})}

    assert not found(["list", "a1", " 7", 2], ["append", "a1", 9], ["list", "a1", " 7 9", 2], ["sum", "a1", "16", 2])
    assert found(["list", "a1", " 7 8", 2]) == found(["sum", "a1", "15", 2]) == {"read of what never lasted"}
    assert found(["list", "a1", "", 2]) == found(["sum", "a1", "0", 2]) == {"stale read"}
    assert found(["append", "a1", 7]) == {"wrong fate"}


def test_the_feed_shows_each_payroll_once_as_its_client_saw_it():
    def found(*steps):
        history = [during(0, 1, TRANSFER, ["paid", 7, "rows"], *steps)]
        return {violation.kind for violation in payrolls.check(history, {"entries": {"7": 2}, "audit": [], "fed": []})}

    fed = ["fed", 100, 7, "rows"]
    assert not found(fed, fed)
    assert found() == {"committed but not fed"}
    assert found(["fed", 100, 7, "other rows"]) == {"committed but not fed", "fed but not committed"}
    assert found(fed, ["fed", 200, 7, "rows"]) == {"fed twice"}
    assert found(fed, ["duplicates", 1]) == {"duplicate accepted"}
    assert found(fed, ["total", 5]) == {"impossible snapshot"}


def test_only_the_head_of_a_failed_pipeline_lasts():
    def found(names, *actions, count=memos.MEMOS):
        history = [during(time, time + 1, ["sent", action, "a"], ["done", action, "a"]) for time, action in enumerate(actions)]
        return {violation.kind for violation in memos.check(history, ["found", names, count])}

    assert not found(["a"], "create") and not found([], "create", "drop")
    assert found([], "create") == found(["a"], "create", "drop") == {"acknowledged but lost"}
    assert found(["a"], "create", count=memos.MEMOS + 1) == {"refused but visible"}


def test_a_payment_without_a_key_runs_once_and_in_its_order():
    def found(slips, *steps):
        return {violation.kind for violation in cashiers.check([during(0, 1, *steps)], slips)}

    overdrawn, deposit = [1, 8, -2, REFUSED, "23514"], [1, 9, 3, ACKNOWLEDGED, [[3, 1, 9]]]
    assert not found({"9": "1"}, overdrawn, deposit, [1, 10, 1, UNKNOWN, "08007"])
    assert found({"9": "2"}, deposit) == {"applied twice"}
    assert found({}, deposit) == {"acknowledged but lost"}
    assert found({"8": "1", "9": "1"}, overdrawn, deposit) == {"refused but visible"}
    assert found({"8": "1", "9": "1"}, [1, 8, -2, ACKNOWLEDGED, [[1, 2, 8]]], deposit) == {"wrong answer"}
    assert found({"9": "1"}, deposit, overdrawn) == {"wrong answer"}
    assert found({}, [1, 8, 1, REFUSED, "40001"]) == {"whole transaction given up"}
    assert found({}, ["cut off", "57P01"]) == {"connection lost"}

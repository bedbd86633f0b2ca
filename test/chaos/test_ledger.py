"""The ledger's audit on answers made by hand: one that cannot read the books must forget nothing."""
from types import SimpleNamespace

from .ledger import Ledger


def ledger_after_a_run(directory, output, acknowledged, answers):
    run = SimpleNamespace(wait=lambda: run, output=lambda: output, acknowledged_payments=lambda: acknowledged, lost_clients=lambda: 0)
    ledger = Ledger([], 1, directory)
    ledger._runs, ledger._yardstick = [run], lambda _: answers.pop(0)
    return ledger


def test_a_wrong_answer_to_a_client_is_reported_although_the_books_cannot_be_read(tmp_path):
    ledger = ledger_after_a_run(tmp_path, "WRONG_payment_posted_twice", 5, [{"error": "no primary"}])
    assert ledger.audit() == [("books", "WRONG_payment_posted_twice"), ("audit failed", "no primary")]


def test_the_next_audit_misses_the_payments_that_were_lost_before_one_that_could_not_run(tmp_path):
    ledger = ledger_after_a_run(tmp_path, "", 5, [{"error": "no primary"}, {"payments": 0, "wrong": []}])
    assert ledger.audit() == [("audit failed", "no primary")]
    assert ledger.audit() == [("books", "5 payments acknowledged, 0 posted, at most 0 in doubt")]

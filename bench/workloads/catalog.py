"""The workloads. Their scripts say what they do, and check the answers that they get."""
import re
from dataclasses import dataclass
from typing import Callable

from data_sets import BANK, CARDS, DOCUMENTS, HERE, INVOICES, ORDERS, PAYMENTS, PAYROLL, SCANS, STOCK


@dataclass
class Workload:
    name: str
    data_set: object
    scripts: list  # Of texts with their weights.
    protocol: str = "prepared"
    flags: tuple = ()
    clients: Callable = lambda usual: usual
    beside: "Workload" = None  # Runs at the same time, and is not timed.


def script(path):
    """[[text]]{N,} stands for N copies of the text, with that separator, and with # as their number."""
    def copies(match):
        return (match[3] and ", ").join(match[1].replace("#", str(number)) for number in range(int(match[2])))
    return re.sub(r"\[\[(.*?)\]\]\{(\d+)(,?)\}", copies, (HERE / f"{path}.sql").read_text(), flags=re.DOTALL)


def only(text):
    return [(text, 1)]


def interactive(text):
    return re.sub(r"\\(start|end)pipeline\n", "", text)


def in_one_message(text):
    return interactive(text).replace(";\n", "\\;\n", text.count(";\n") - 1)


def with_literals(text):
    return text.replace(":memo", "':memo'")


def with_wallets(choice):
    """The yardstick's payments and statements, with another way to choose their wallets."""
    def chosen(text):
        return re.sub(r"\\set (wallet|owner) .*\n", lambda line: f"{choice}\\set {line[1]} :chosen\n", text)
    return [(chosen(PAY), 80), (chosen(script("../yardstick/statement")), 20)]


def at_level(level, text):
    return text.replace("BEGIN;", f"BEGIN ISOLATION LEVEL {level};")


def an_eighth(usual):
    return max(1, usual // 8)


def plain(data_set, name, **options):
    return Workload(name, data_set, only(script(f"{data_set.name}/{name.replace('-', '_')}")), **options)


def mixed(data_set, **weights):
    return [(script(f"{data_set.name}/{name}"), weight) for name, weight in weights.items()]


def at_rush_hour(scripts):
    return [(re.sub(r"\\set card .*\n", lambda _: script("cards/rush_hour"), text), weight) for text, weight in scripts]


PAY = script("../yardstick/pay")
PAY_WITH_FEE = PAY.replace("COMMIT;", "UPDATE merchant SET profile = :memo WHERE id = 0;\nCOMMIT;")
PAY_IF_COVERED = PAY.replace("WHERE id = :wallet", "WHERE id = :wallet AND balance >= :amount")
PAY_CHANGING_LENGTH = PAY.replace("WHERE id = :wallet", ", profile = repeat('p', 350 + :amount::int % 100) WHERE id = :wallet")
PAY_BY_FUNCTION = PAY.partition("\\startpipeline")[0] + "SELECT pay(:wallet, :id, :merchant, :amount, :memo);\n"
CHECKED_TRANSFER = script("bank/checked_transfer")

WORKLOADS = [
    Workload("pay", PAYMENTS, only(PAY)),
    Workload("pay-if-covered", PAYMENTS, only(PAY_IF_COVERED)),
    Workload("pay-changing-length", PAYMENTS, only(PAY_CHANGING_LENGTH)),
    Workload("pay-by-function", PAYMENTS, only(PAY_BY_FUNCTION)),
    Workload("interactive", PAYMENTS, only(interactive(PAY))),
    Workload("extended", PAYMENTS, only(PAY), "extended"),
    Workload("unprepared", PAYMENTS, only(with_literals(interactive(PAY))), "simple"),
    Workload("one-message", PAYMENTS, only(with_literals(in_one_message(PAY))), "simple"),
    Workload("reconnect", PAYMENTS, only(PAY), flags=("--connect",), clients=an_eighth),
    Workload("fee-row", PAYMENTS, only(PAY_WITH_FEE)),
    Workload("moving-hot-set", PAYMENTS, with_wallets(script("payments/moving_hot_set"))),
    Workload("scattered-hot-set", PAYMENTS, with_wallets(script("payments/scattered_hot_set"))),
    Workload("pay-beside-audits", PAYMENTS, only(PAY), beside=plain(PAYMENTS, "audit", clients=lambda usual: 2)),
    Workload("pay-beside-reports", PAYMENTS, only(PAY), beside=plain(PAYMENTS, "report", clients=lambda usual: 2)),
    Workload("pay-beside-batches", PAYMENTS, only(PAY), beside=plain(PAYMENTS, "multi-row-batch", clients=lambda usual: 4)),
    Workload("paced-pay-beside-batches", PAYMENTS, only(PAY), flags=("--rate=30000",),
             beside=plain(PAYMENTS, "multi-row-batch", clients=lambda usual: 8)),
    plain(PAYMENTS, "two-wallets", protocol="simple"),
    plain(PAYMENTS, "last-payments"),
    plain(PAYMENTS, "payments-with-merchants"),
    plain(PAYMENTS, "wallet-list"),
    plain(PAYMENTS, "wallet-range"),
    plain(PAYMENTS, "pipelined-batch", clients=an_eighth),
    plain(PAYMENTS, "multi-row-batch", clients=an_eighth),
    plain(PAYMENTS, "mixed-batch", clients=an_eighth),

    plain(BANK, "transfer"),
    plain(BANK, "one-statement"),
    Workload("checked-transfer", BANK, only(CHECKED_TRANSFER.replace(" \\gset", " FOR UPDATE \\gset"))),
    Workload("repeatable-read", BANK, only(at_level("REPEATABLE READ", CHECKED_TRANSFER))),
    Workload("serializable", BANK, only(at_level("SERIALIZABLE", CHECKED_TRANSFER))),
    plain(BANK, "by-number"),
    plain(BANK, "last-transfers"),
    plain(BANK, "reconcile"),
    plain(BANK, "either-side"),
    plain(BANK, "settle"),
    plain(BANK, "upsert"),
    plain(BANK, "queue"),
    plain(BANK, "bulk-insert", clients=lambda usual: 4),
    Workload("transfer-beside-bulk", BANK, only(script("bank/transfer")), beside=plain(BANK, "bulk-insert", clients=lambda usual: 1)),
    Workload("transfer-beside-audits", BANK, only(script("bank/transfer")), beside=plain(BANK, "live-audit", clients=lambda usual: 2)),
    plain(BANK, "bulk-update", clients=lambda usual: 4),

    plain(DOCUMENTS, "read"),
    plain(DOCUMENTS, "read-version"),
    plain(DOCUMENTS, "touch"),
    plain(DOCUMENTS, "rewrite"),
    Workload("touch-scan", SCANS, only(script("documents/touch"))),
    plain(SCANS, "rescan"),

    # Whole ledgers, each a mix of payments and of statements that check them.
    Workload("rush-hour", CARDS, at_rush_hour(mixed(CARDS, charge=80, statement=20))),
    Workload("settlements", CARDS, mixed(CARDS, charge=80, statement=15, settle=5)),
    Workload("amendments", INVOICES, mixed(INVOICES, amend=85, statement=15)),
    Workload("bank-orders", ORDERS, mixed(ORDERS, place_and_settle=80, statement=20)),
    Workload("wages", PAYROLL, mixed(PAYROLL, purchase=89, statement=10, wages=1), clients=lambda usual: min(usual, 64)),
    Workload("wages-in-a-crowd", PAYROLL, mixed(PAYROLL, purchase=89, statement=10, wages=1), clients=lambda usual: 2 * usual),

    *(Workload(name, STOCK, [], flags=(f"--builtin={name}",)) for name in ("tpcb-like", "simple-update", "select-only")),
]

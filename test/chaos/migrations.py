"""Online schema changes (docs/guide/schema-changes.md) on the tables that all the other clients are writing.

Each table has two lists in `migration`. A build replaces the table's index with one that is named after its element, and a rewrite
appends its element to a column of every row. So checker.py can judge their fates, and the other clients' records show whether a
rewrite has lost a write. Audits compare the index with its table, and so does each build before it replaces one."""
import dataclasses

from . import checker
from .lists import common_list


@dataclasses.dataclass(frozen=True)
class Table:
    name: str
    indexed: str = None  # A number that the clients change or insert, and with which no other index begins.
    key: str = "id"
    weight: int = 4  # The large ones take long, and are drawn less often.


# The last ones exist only with their workloads.
_TABLES = [Table("list_0"), Table("list_1"), Table("wallet", "balance"), Table("merchant", "balance"),
           Table("payment", "amount", "wallet, id", weight=1), Table("entry", "amount", "number"), Table("stock", weight=1),
           Table("account"), Table("savings")]
_LONGEST_LIST = 12  # Every row carries the list of rewrites. Beyond this length they leave it as it is.


def create_tables(connection):
    """After those of the other workloads."""
    existing = {name for name, in connection.run(["SELECT relname FROM pg_class"])[0]}
    connection.run(["CREATE TABLE migration (id int PRIMARY KEY, builds text NOT NULL, rewrites text NOT NULL)"])
    for id, table in enumerate(_TABLES):
        if table.name in existing:
            connection.run([f"INSERT INTO migration VALUES ({id}, '', '')", f"ALTER TABLE {table.name} ADD COLUMN rewrites text NOT NULL DEFAULT ''",
                            *bool(table.indexed) * [f"CREATE INDEX {_index_name(table, '')} ON {table.name} ({table.indexed})"]])


def _index_name(table, builds):
    return f"{table.name}_built_by_{(builds.split() or [0])[-1]}"


def _draw(dialogue, is_indexed=False):
    ids = [int(id) for id, in dialogue.ask("SELECT id FROM migration")]
    return dialogue.random.choice([id for id in ids if _TABLES[id].indexed or not is_indexed for _ in range(_TABLES[id].weight)])


def _begin(dialogue, id):
    builds, rewrites = dialogue.ask("BEGIN", f"SELECT builds, rewrites FROM migration WHERE id = {id} FOR UPDATE")[0]
    dialogue.steps += [["read", 2 * id, builds], ["read", 2 * id + 1, rewrites]]
    return builds, rewrites


def _commit(dialogue):
    if dialogue.random.random() < 0.9:
        dialogue.commit()


def _compare_index(ask, table, builds):
    """In one statement, and so in one snapshot."""
    digest = f"count(*)::text || ' ' || coalesce(sum({table.indexed} % 9973 * ({table.key.split(',')[0]} % 9967)), 0)::text"
    by_table = f"SELECT {digest} FROM {table.name}"
    by_index = f"{by_table} WHERE {table.indexed} > -1000000000"
    plan = " ".join(line for line, in ask("SET LOCAL enable_seqscan = off", f"EXPLAIN {by_index}"))
    (in_table, in_index), = ask(f"SELECT ({by_table}), ({by_index})")
    return ["views", table.name, {"table": in_table, "index": in_index, "is_read_by_index": f" {_index_name(table, builds)} " in plan}]


def build_index(dialogue):
    id = _draw(dialogue, is_indexed=True)
    table, (builds, _) = _TABLES[id], _begin(dialogue, id)
    kind, columns = dialogue.random.choice([("", table.indexed), ("", f"{table.indexed} DESC"), ("UNIQUE", f"{table.indexed}, {table.key}")])
    dialogue.steps += [_compare_index(dialogue.ask, table, builds), ["append", 2 * id, dialogue.token]]
    dialogue.ask(f"UPDATE migration SET builds = builds || ' {dialogue.token}' WHERE id = {id}",
                 f"CREATE {kind} INDEX {_index_name(table, str(dialogue.token))} ON {table.name} ({columns})",
                 f"DROP INDEX {_index_name(table, builds)}")
    _commit(dialogue)


def rewrite(dialogue):
    id = _draw(dialogue)
    _, rewrites = _begin(dialogue, id)
    element = f" {dialogue.token}" * (len(rewrites.split()) < _LONGEST_LIST)
    dialogue.steps += [["append", 2 * id + 1, dialogue.token]] * bool(element)
    dialogue.ask(f"UPDATE migration SET rewrites = rewrites || '{element}' WHERE id = {id}",
                 f"ALTER TABLE {_TABLES[id].name} ALTER rewrites TYPE text USING rewrites || '{element}', "
                 f"ALTER rewrites SET DEFAULT '{rewrites}{element}'")
    _commit(dialogue)


def add_and_drop_a_check(dialogue):
    id = _draw(dialogue)
    _, rewrites = _begin(dialogue, id)
    dialogue.ask(f"ALTER TABLE {_TABLES[id].name} ADD CONSTRAINT alike CHECK (rewrites = '{rewrites}')",
                 f"ALTER TABLE {_TABLES[id].name} DROP CONSTRAINT alike")
    _commit(dialogue)


def _look(ask, id):
    table = _TABLES[id]
    (builds, rewrites), = ask(f"SELECT builds, rewrites FROM migration WHERE id = {id}")
    groups = ask(f"SELECT rewrites, count(*) FROM {table.name} GROUP BY rewrites")
    steps = [["read", 2 * id, builds], ["read", 2 * id + 1, rewrites]]
    if groups:
        steps.append(["read", 2 * id + 1, common_list(groups, groups[0][1])])
    return steps + [_compare_index(ask, table, builds)] if table.indexed else steps


def audit(dialogue):
    id = _draw(dialogue)
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
    dialogue.steps += _look(dialogue.ask, id)
    dialogue.commit()


CLIENTS = 2 * [([build_index, build_index, rewrite, rewrite, add_and_drop_a_check], 1)] + 2 * [([audit], 0.3)]


def read_final(connection):
    def ask(*statements):
        return connection.run(list(statements))[-1]

    ask("SET enable_seqscan = off")
    return [step for id, in ask("SELECT id FROM migration") for step in _look(ask, int(id))]


def _lists(steps):
    return [step for step in steps if step[0] != "views"]


def _views(steps):
    return [step[2] for step in steps if step[0] == "views"]


def check(history, final):
    """An older snapshot may not read by the newest index, but at the end the one that the last build has named must be in use."""
    final_lists = {key: items for _, key, items in _lists(final)}
    violations = checker.check([dataclasses.replace(transaction, steps=_lists(transaction.steps)) for transaction in history], final_lists)
    if any(final_lists[key] != items for _, key, items in _lists(final)) or not all(views["is_read_by_index"] for views in _views(final)):
        violations.append(checker.Violation("half applied", f"at the end: {final}"))
    for steps, evidence in [(final, f"at the end: {final}"), *((transaction.steps, transaction.to_json()) for transaction in history)]:
        violations += [checker.Violation("views disagree", evidence) for views in _views(steps) if views["table"] != views["index"]]
    return violations

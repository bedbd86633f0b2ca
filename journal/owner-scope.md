# Who is acting when stored code runs

`OwnerScope` (src/sql/executor/owner_scope.h) is the one way to run an object's expressions as its owner. Rights can leak in both directions,
so it guards both.

## Where stored expressions run

| Place | Who acts |
|---|---|
| A table that the statement writes, or a function in a view that it reads | The caller, who chose it, as in PostgreSQL |
| The action of a foreign key | The child's owner |
| The triggers of a table that TRUNCATE ... CASCADE adds | Its owner, if a cascade to it would be confined |
| REFRESH, and the first filling | The view's owner |
| Rewrites and validations | No user's function can run. If a check is volatile, and so may call `setval` or `set_config`, the table's owner |
| Index builds, repairs and checks of rows | Nobody: an index has only immutable built-in parts |
| The change feed | Nobody: it has no filters |
| An AFTER trigger of a cascade | The caller, as in PostgreSQL 15, [unless it only loses rights as the owner](bugs/rights-cascade-lent-the-owners-rights.md) |
| A deferred trigger | The owner of the confined scope that queued it, or else the role of the commit |

## What the owner could leave to the caller

A setting such as the search path, a temporary object that hides a table, a cursor under a name that the caller will fetch from, a prepared
statement, and a queued trigger. Settings and cursors are undone when the scope ends. Temporary objects are refused, and no function can prepare a statement.

| Choice | Considered | Why not |
|---|---|---|
| A queued trigger remembers the owner, and fires in a scope of its own | Refusing to defer, as PostgreSQL 15 does in REFRESH | A deferred trigger on a child works today. Refusing it would let the child's owner forbid deletes from the parent |
| A cascade is confined only if the child's owner could gain something | Confining all | Where one role owns all tables, an AFTER trigger that records `current_user` would lose the client's name, and a trigger could keep no setting |
| REFRESH always is | Refusing another role's view that calls a function, as 0.3.0 did | It took a guess about what the query calls, and kept the administrator from refreshing |

## What the caller could take from the owner

The caller chooses the search path, and the child's trigger may name a function without its schema. In a scope, a function that the caller could have
written runs as its own owner. If the scope's owner would gain rights by that, the call is refused. The functions that the table itself names are exempt, and so are qualified calls.
A table, a view or a domain can be put in the way too. Its expressions cannot run as another role, so the statement is refused if they could use the owner's rights.
Refusing all such tables would be simpler, but triggers use their callers' temporary tables on purpose. Forcing a search path would break every trigger that relies on the session's.

An error's detail shows a value only if both the owner and the caller may read it.

# A memory node that was taken over made itself a user, and gave orders

## How it showed

With only its own key, it added a row to its copy of the first tree's page. After a switchover it logged in as a writer,
and had a storage node drained.

## Cause

Users and orders lie in pages that were fetched from memory nodes like any other.

## Fix

The pool takes no page of a guarded tree from a memory node (`pool/misses/screen.h`). A database node guards the list of
trees, the first tree, and the layers in which a large transaction keeps its changes to that. A page names its tree, and
whoever comes to it checks that name, so a forgery under another name is never used.

A storage node can still forge these rows. That needs a signature on them, with a key that survives a restore into
another cluster and a change of the secret, and a way to sign the rows that exist. It is not done, and the README lists
it.

## Tests

`test_it_cannot_make_itself_a_user` and `test_it_cannot_give_an_order` in `test/security/`.

## Cost

A miss on one of these few pages is a read from storage, and fails if no page store has it. They also hold the
sequences.

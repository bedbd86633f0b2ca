import os

import pytest

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can cut links, mount file systems and make namespaces")


def known_bug(bug, case=None, strict=True):
    """The test shows an entry of docs/known-issues.md, or one of docs/limits.md, so it is expected to fail.

    `case` is the id of the one set of parameters that fails. Passing counts as a failure, so that a fix cannot leave
    the mark behind, unless the test depends on timing and says `strict=False`."""
    return pytest.mark.known_bug(bug=bug, case=case, strict=strict)


def expect_known_bugs(test):
    """This also excuses the teardown, in which a Cluster complains of a node that has crashed."""
    for mark in test.iter_markers("known_bug"):
        if mark.kwargs["case"] is None or mark.kwargs["case"] == test.callspec.id:
            test.add_marker(pytest.mark.xfail(reason=f"known bug: {mark.kwargs['bug']}", strict=mark.kwargs["strict"]))

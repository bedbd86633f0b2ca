"""No production of the grammar, however it is nested or repeated, harms the primary. grammar.py has the long run."""
import itertools
import random

import pytest

from harness import Cluster

from . import grammar
from .fuzzer import CLUSTER_FLAGS, Stopwatch

TIMEOUT_MS = 300


def test_the_productions_are_those_of_the_grammar():
    """A statement with a mistake in it would be harmless for that reason alone."""
    nested_twice = [grammar.nested(grammar.STATEMENTS[kind], [(kind, production, hole, 2)]) for kind, production, hole in grammar.recursions()]
    with Cluster(**CLUSTER_FLAGS) as cluster:
        cluster.sql(grammar.SCHEMA)
        stopwatch = Stopwatch(cluster)
        wrong = [each for each in grammar.simplest() + nested_twice if stopwatch.overrun(each, 100_000)[1] == grammar.SYNTAX_ERROR]
    # These the grammar takes, and we refuse afterwards.
    assert [each for each in wrong if "::numeric(" not in each] == []


def test_no_nested_production_does_harm():
    assert list(grammar.find_harmful(grammar.each_nested(), TIMEOUT_MS)) == []


@pytest.mark.parametrize("length", [1600, 120_000])
def test_no_repeated_production_does_harm(length):
    assert list(grammar.find_harmful(grammar.each_repeated([length]), TIMEOUT_MS)) == []


def test_no_mixture_of_productions_does_harm():
    assert list(grammar.find_harmful(itertools.islice(grammar.mixed(random.Random(1)), 300), TIMEOUT_MS)) == []

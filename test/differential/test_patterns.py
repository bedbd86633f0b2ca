"""Generated patterns match the texts that they match in PostgreSQL."""
from random import Random

from .literals import quoted
from .test_reports import compare_all


def matches(operator, pattern, texts):
    return f"SELECT t FROM unnest(ARRAY[{', '.join(map(quoted, texts))}]) t WHERE t {operator} {quoted(pattern)}"


def test_alternatives_of_one_letter(twins, seed):
    random = Random(seed)
    atoms = ["e", "E", "x", "[Ee]", "[eE-E]", "[a-f]", "[A-F]", "(E|e)", "(?:e|E)", "([E]|[e])", "[^Ee]", "xE", "x[Ee]",
             "(xe|xE)", "[Ee]x", "[[:lower:]]"]
    patterns = (f"^({'|'.join(random.sample(atoms, random.randint(1, 3)))})$" for _ in range(1000))
    compare_all(twins, [matches(random.choice(["~", "~", "~*"]), pattern, ["e", "E", "X", "xe", "xE", "ex", "Ex"]) for pattern in patterns])


def test_ignoring_case(twins, seed):
    random = Random(seed)
    letters = "iIİıσςΣsSſkK\u212aǆǅǄüÜßẞµμ1"
    atoms = [*letters, *(f"[{letter}]" for letter in letters), *(f"[^{letter}]" for letter in letters),
             "[a-z]", "[^A-Z]", "[α-ω]", "[İ-ı]", r"[\t-k]", "[[:upper:]]", "[^[:lower:]]", r"\w", r"\W"]
    compare_all(twins, [matches("~*", f"^({'|'.join(random.sample(atoms, random.randint(1, 2)))})$", letters) for _ in range(1000)])


def test_brackets_of_similar_to(twins, seed):
    random = Random(seed)
    members = ["[:alnum:]", "[:digit:]", "_", "%", ".", "(", "a", r"\]"]
    patterns = (f"[{random.choice(['', '^', ']', '^]'])}{''.join(random.sample(members, 2))}]{random.choice(['', '+', '_', '%'])}"
                for _ in range(500))
    compare_all(twins, [matches("SIMILAR TO", pattern, [*"a5_%.*]?(", "a_", "a.", "5%"]) for pattern in patterns])

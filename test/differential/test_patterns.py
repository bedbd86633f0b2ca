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


def any_pattern(random, depth):
    def piece():
        if random.random() < 0.04:
            return random.choice("^$")
        is_nested = depth > 0 and random.random() < 0.5
        atom = (f"({random.choice(['', '', '?:'])}{any_pattern(random, depth - 1)})" if is_nested
                else random.choice(["a", "a", "b", "é", ".", "[ab]", "[^a]", "B"]))
        quantifier = random.choice(["", "", "", "", "*", "*", "+", "?", "{2}", "{0}", "{1}", "{1,1}", "{0,2}", "{1,3}", "{2,}"])
        return atom + quantifier + ("?" if quantifier and random.random() < 0.25 else "")

    return "|".join("".join(piece() for _ in range(random.choice([0, 1, 1, 2, 2, 2, 3]))) for _ in range(random.choice([1, 1, 2, 3])))


def test_which_match_is_taken_and_how_it_is_divided(twins, seed):
    random = Random(seed)
    queries = ["SELECT regexp_match('Mrs Smith', '^(Mr|Mrs) ?(.*)$'), substring('12345' from '[0-9]+?|none')"]
    for _ in range(2000):
        pattern = quoted(any_pattern(random, random.randint(1, 2)))
        texts = ", ".join(quoted("".join(random.choices("aaabbéB", k=random.randrange(9)))) for _ in range(8))
        queries.append(f"SELECT t, regexp_match(t, {pattern}, '{random.choice('cci')}'), "
                       f"regexp_replace(t, {pattern}, '<\\&:\\1:\\2>', 'g'), "
                       f"regexp_split_to_array(t, {pattern}), substring(t from {pattern}) FROM unnest(ARRAY[{texts}]) t")
    compare_all(twins, queries)


def test_edges_of_words(twins, seed):
    random = Random(seed)
    queries = []
    for _ in range(500):
        pattern = quoted("".join(random.choices([r"\y", r"\y", "a", "a*", "(.*)", "(a|-)+?", r"(\y|b)", "_"], k=random.randint(1, 4))))
        texts = ", ".join(quoted("".join(random.choices("aab_1 -", k=random.randrange(7)))) for _ in range(8))
        queries.append(f"SELECT t, t ~ {pattern}, regexp_replace(t, {pattern}, '<\\&:\\1>', 'g') FROM unnest(ARRAY[{texts}]) t")
    compare_all(twins, queries)


def test_long_texts_and_deep_patterns_are_divided(twins):
    compare_all(twins, ["SELECT md5(regexp_replace(repeat('<a>b', 50000), '<(.*?)>', '\\1', 'g'))",
                        "SELECT md5(regexp_match(repeat('ab,', 100000), '^((a|b)*,)*(.*)$')::text)",
                        f"SELECT regexp_match('aaa', '{'(' * 500}a*{')' * 500}')"])

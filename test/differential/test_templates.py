"""Generated templates of dates and numbers read and write what they do in PostgreSQL, also where the text fits them badly."""
from random import Random

import pytest

from .literals import quoted
from .test_reports import compare_all, moments

FIELDS = {"YYYY": "%Y", "YY": "%y", "MM": "%m", "FMMM": "%-m", "Mon": "%b", "Month": "%B", "DD": "%d", "DDth": "%dth", "DDD": "%j",
          "Dy": "%a", "D": "%u", "HH24": "%H", "HH12": "%I", "AM": "%p", "MI": "%M", "SS": "%S", "SSSS": "%H%M", "MS": "%j", "US": "%f",
          "FF1": "%f", "FF3": "%j", "FF4": "%f", "FF6": "%f", "TZH": "-%m", "tzh": "+%m", "TZM": "%S", "BC": "BC", "AD": "AD"}
LITERALS = {"": "", " ": " ", "  ": "  ", "-": "-", ":": ":", ".": ".", ", ": ", ", " - ": " - ", "T": "T", '"T"': "T",
            "0": "0", "年": "年",
            '" at "': " at ", ' "of" ': " of ", '"-"': "-", '" "': " ", '""': "", r'"a\"b"': 'a"b', r'\"': '"', r'"\\"': "\\", "\\": "\\"}


def template_and_text(random):
    template = text = ""
    for field in random.sample(sorted(FIELDS), random.randint(1, 4)):
        literal = random.choice(sorted(LITERALS)) if template or random.random() < 0.2 else ""
        template += literal + field
        text += LITERALS[literal if random.random() < 0.8 else random.choice(sorted(LITERALS))] + FIELDS[field]
    return template, text


def test_reading_dates(twins, seed):
    random = Random(seed)
    calls = ["""to_timestamp('2024-11-25 at 18:45', 'YYYY-MM-DD" at "HH24:MI')""",
             "to_timestamp('2024-03-15 23:59:59.9996', 'YYYY-MM-DD HH24:MI:SS.FF3')"]
    for moment in moments(random, 5000):
        template, text = template_and_text(random)
        calls.append(f"{random.choice(['to_date', 'to_timestamp', 'to_timestamp'])}({quoted(moment.strftime(text))}, {quoted(template)})")
    compare_all(twins, [f"SELECT {call}" for call in calls], most_refused=0.1)


@pytest.mark.parametrize("zone", ["'UTC+3'", "'GMT'", "'utc'", "0", "-7", "'+03:30'", "'<ab1>-2'",
                                  "'cet-1cest,M3.5.0,M10.5.0/3'", "'Pacific/Guam'"])
def test_writing_dates(twins, seed, zone):
    random = Random(seed)
    texts = [f"SET TIME ZONE {zone}", "SET DateStyle = Postgres"]
    for moment in moments(random, 100):
        template = random.choice(["TZ ", "tz ", "OF ", "FMOF ", "FMMS ", "FMTZH ", "DDSP "]) + template_and_text(random)[0]
        texts.append(f"SELECT t, to_char(t, {quoted(template)}) FROM CAST('{moment}' AS timestamptz) t")
    compare_all(twins, texts, most_refused=0.2)


def test_literals_around_numbers(twins, seed):
    random = Random(seed)
    templates = (random.choice(["9", "FM990.0", "S999"]).join(random.choices(sorted(LITERALS.keys() - {".", "0", ", "}), k=2))
                 for _ in range(500))
    compare_all(twins, [f"SELECT to_char({random.randint(-9, 9)}, {quoted(template)})" for template in templates])

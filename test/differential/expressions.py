"""Random scalar expressions, mostly well typed, that push every operator to its edges."""
import re

from .literals import TYPES, quoted, spelling

# In a form, <name> is an expression of that type or group, <same> one of the form's own type, and
# <x> one of a type that is drawn once for the whole form.
GROUPS = {
    "integer": ["smallint", "int", "bigint"],
    "exact": ["smallint", "int", "bigint", "numeric", "numeric"],
    "number": ["smallint", "int", "bigint", "numeric", "float8"],
    "string": ["text", "text", "varchar(5)", "char(4)"],
    "moment": ["date", "timestamp", "timestamptz"],
    "any": TYPES,
}

WORDS = {
    "compare": ["=", "<>", "<", "<=", ">", ">=", "!="],
    "arithmetic": ["+", "-", "*", "/", "%"],
    "few": ["-3", "-1", "0", "1", "2", "3", "5", "9"],
    "not": ["", "NOT"],
    "unit": ["microseconds", "milliseconds", "second", "minute", "hour", "day", "week", "month", "quarter", "year",
             "decade", "century", "millennium"],
    "zone": ["'UTC'", "'Asia/Kolkata'", "'america/new_york'", "'Australia/Lord_Howe'"],
}
WORDS["field"] = WORDS["unit"] + ["epoch", "dow", "isodow", "doy", "isoyear"]

FOR_EVERY_TYPE = [
    "CASE WHEN <boolean> THEN <same> ELSE <same> END", "CASE <x> WHEN <x> THEN <same> WHEN <x> THEN <same> END",
    "coalesce(<same>, <same>)", "nullif(<same>, <same>)", "greatest(<same>, <same>)", "least(<same>, <same>, <same>)",
]

INTEGER_FORMS = ["<same> <arithmetic> <same>", "<same> <arithmetic> <smallint>", "- <same>", "abs(<same>)",
                 "mod(<same>, <same>)", "<same> & <same>", "<same> | <same>", "CAST(<number> AS {type})"]

FORMS = {
    "smallint": INTEGER_FORMS,
    "int": INTEGER_FORMS + ["length(<string>)", "octet_length(<string>)", "length(<bytea>)", "<date> - <date>",
                            "position(<string> IN <string>)", "<boolean>::int", "scale(<numeric>)"],
    "bigint": INTEGER_FORMS + ["<int> <arithmetic> <bigint>"],
    "numeric": ["<exact> <arithmetic> <numeric>", "<numeric> <arithmetic> <exact>", "<numeric> / <numeric>",
                "- <numeric>", "abs(<numeric>)", "round(<numeric>)", "round(<exact>, <few>)", "trunc(<numeric>, <few>)",
                "ceil(<numeric>)", "floor(<numeric>)", "sign(<numeric>)", "div(<exact>, <exact>)",
                "<number>::numeric", "<number>::numeric(7, 2)", "<exact>::numeric(38, 10)", "trim_scale(<numeric>)",
                "extract(<field> FROM <moment>)", "extract(<field> FROM <interval>)", "coalesce(<exact>, <numeric>)"],
    "float8": ["<number> <arithmetic> <float8>", "round(<integer>)", "floor(<float8>)", "abs(<float8>)",
               "<number>::float8", "date_part('<unit>', <moment>)", "greatest(<number>, <float8>)"],
    "boolean": ["<x> <compare> <x>", "<number> <compare> <number>", "<string> <compare> <string>",
                "<moment> <compare> <moment>", "<boolean> AND <boolean>", "<boolean> OR <boolean>", "NOT <boolean>",
                "<any> IS <not> NULL", "<boolean> IS <not> TRUE", "<boolean> IS <not> FALSE",
                "<x> IS <not> DISTINCT FROM <x>", "<x> <not> BETWEEN <x> AND <x>",
                "<exact> <not> BETWEEN SYMMETRIC <exact> AND <exact>", "<x> <not> IN (<x>, <x>, <x>)",
                "<exact> <not> IN (<exact>, <exact>)", "<string> IN (<string>, <string>)",
                "<x> <compare> ANY (ARRAY[<x>, <x>])", "<number> <compare> ALL (ARRAY[<exact>, <exact>])",
                "<exact> = ANY ('{1, 2,NULL}')", "<string> <> ALL ('{a,\"ab \", é}')", "<string> <not> LIKE <string>",
                "<string> ILIKE <string>", "<string> LIKE <string> ESCAPE 'a'", "<bytea> LIKE <bytea>",
                "(<int>, <x>) <compare> (<int>, <x>)", "starts_with(<string>, <string>)", "<int>::boolean"],
    "text": ["<string> || <string>", "<string> || <any>", "<any>::text", "lower(<string>)", "upper(<string>)",
             "substr(<string>, <few>)", "substring(<string> FROM <few> FOR <few>)", "substr(<string>, <int>, <int>)",
             "left(<string>, <few>)", "right(<string>, <few>)", "repeat(<string>, <few>)", "md5(<string>)",
             "md5(<bytea>)", "trim(<string>)", "trim(LEADING <string> FROM <string>)", "rtrim(<string>, <string>)",
             "lpad(<string>, <few>, <string>)", "rpad(<string>, <few>)", "replace(<string>, <string>, <string>)",
             "split_part(<string>, <string>, <few>)", "reverse(<string>)", "concat(<any>, <any>)",
             "concat_ws(<string>, <any>, <any>)", "encode(<bytea>, 'hex')", "ARRAY[<x>, <x>]::text",
             "coalesce(<string>, <string>)", "nullif(<string>, <string>)"],
    "varchar(5)": ["<any>::varchar(5)", "<string>::varchar"],
    "char(4)": ["<any>::char(4)", "<string>::char"],
    "bytea": ["<bytea> || <bytea>", "substr(<bytea>, <few>, <few>)", "sha256(<bytea>)", "<string>::bytea"],
    "uuid": ["md5(<text>)::uuid"],
    "date": ["<date> + <int>", "<smallint> + <date>", "<date> - <int>", "<moment>::date", "date(<timestamptz>)",
             "make_date(<int>, <few>, <int>)"],
    "timestamp": ["<timestamp> + <interval>", "<date> - <interval>", "<interval> + <date>", "<moment>::timestamp",
                  "<timestamp>::timestamp(2)", "date_trunc('<unit>', <timestamp>)",
                  "<timestamptz> AT TIME ZONE <zone>", "coalesce(<date>, <timestamp>)"],
    "timestamptz": ["<timestamptz> + <interval>", "<timestamptz> - <interval>", "<moment>::timestamptz",
                    "<timestamptz>::timestamptz(0)", "date_trunc('<unit>', <timestamptz>)", "date_trunc('day', <date>)",
                    "<timestamp> AT TIME ZONE <zone>", "to_timestamp(<number>)", "least(<moment>, <timestamptz>)"],
    "interval": ["<interval> + <interval>", "<interval> - <interval>", "- <interval>", "<interval> * <number>",
                 "<interval> / <number>", "<moment> - <timestamp>", "<timestamptz> - <timestamptz>"],
}


class ExpressionMaker:
    """`leaf(type_name)` may offer a column in place of a literal."""

    def __init__(self, random, leaf=lambda type_name: None):
        self.random = random
        self.leaf = leaf
        self.operands = []

    def any_expression(self):
        """Returns the expression, and all the operands within it."""
        self.operands = []
        type_name = self.random.choice(TYPES + ["boolean", "boolean", "numeric", "text"])
        return self.compound(type_name, self.random.choice([1, 1, 2, 2, 3])), self.operands

    def compound(self, type_name, depth):
        forms = FOR_EVERY_TYPE if self.random.random() < 0.15 else FORMS[type_name]
        named = {"same": type_name, "x": self.random.choice(TYPES)}

        def fill(match):
            name = named.get(match[1], match[1])
            if name in WORDS:
                return self.random.choice(WORDS[name])
            operand = self.operand(self.random.choice(GROUPS.get(name, [name])), depth - 1)
            self.operands.append(operand)
            return operand

        return re.sub(r"<(\w+)>", fill, self.random.choice(forms).replace("{type}", type_name))

    def operand(self, type_name, depth):
        if self.random.random() < 0.02:
            type_name = self.random.choice(TYPES)
        if depth > 0 and self.random.random() < 0.6:
            return f"({self.compound(type_name, depth)})"
        return self.leaf(type_name) or self.literal(type_name)

    def literal(self, type_name):
        text = spelling(self.random, type_name)
        draw = self.random.random()
        if draw < 0.12:
            return quoted(text)
        if draw < 0.6 and type_name in GROUPS["exact"] and re.fullmatch(r"-?\d+(\.\d*)?", text or ""):
            return f"({text})"
        return f"{quoted(text)}::{type_name}"

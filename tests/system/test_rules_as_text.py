"""A rule that is sent as text is split, with all that the client adds to such a job."""

LIMIT = 1


def by_code(rows, text):
    rule = compile(text, "<rule>", "eval")
    return [t.n for t in rows if eval(rule, {"LIMIT": LIMIT}, {"t": t})]


def by_lambda(rows, text):
    rule = eval("lambda t: " + text)
    return [t.n for t in rows if rule(t)]


def test_a_rule_is_split(numbers):
    for function in by_code, by_lambda:
        job = numbers.submit(function, {"text": "t.n > LIMIT"})
        assert job.result() == function(list(numbers.scan()), "t.n > LIMIT")
        assert [each["mode"] for each in job.receipt["passes"]] == ["parallel"]

import re
from collections import Counter

FACILITATOR = re.compile(r"^([A-Z]{2,3})\s?\*")


def clean(text):
    text = FACILITATOR.sub("", text)
    text = re.sub(r"#\d+|\.COM", "", text)
    return " ".join(text.split()).title()


def job(records):
    brands, via = Counter(), Counter()
    for r in records:
        brands[clean(r.descriptor)] += 1
        if m := FACILITATOR.match(r.descriptor):
            via[m.group(1)] += 1
    return {"brands": brands.most_common(10), "facilitators": dict(via)}

"""Cleaning descriptors and memos."""

import re

PROCESSORS = {"SQ *": "Square", "PAYPAL *": "PayPal", "TST* ": "Toast", "SP ": "Shopify"}
PII = {
    "email": re.compile(r"[A-Za-z0-9._+-]+@[A-Za-z0-9-]+\.[A-Za-z.]+"),
    "phone": re.compile(r"\+?[0-9][0-9 ()-]{7,}[0-9]"),
    "url": re.compile(r"https?://|www\."),
}


def split_processor(descriptor):
    for prefix, processor in PROCESSORS.items():
        if descriptor.startswith(prefix):
            return processor, descriptor.removeprefix(prefix)
    return "direct", descriptor


def trading_name(descriptor):
    """'SQ *BLUE HARBOR CAFÉ 0412 LONDON' -> 'BLUE HARBOR CAFÉ'"""
    _, rest = split_processor(descriptor)
    return re.sub(r" (REF)?[0-9].*$", "", rest).strip()


def words(memo):
    return re.findall(r"[a-z]+", memo.lower())

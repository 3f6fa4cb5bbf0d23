"""Parameters, weights and SQL twins of the jobs in screening.py."""


from wide.job import Job
from wide.tuning import screening as jobs
from wide.tuning._twin_tools import (
    COUNTRIES,
    IN_PERIOD,
    day,
    keyed,
    period,
    quoted,
    single,
    typed_enums,
)

WORDS = ["crypto", "bitcoin", "loan", "urgent", "casino", "prize", "refund", "gift card"]
CLEAN_NAME = r"""trim(regexp_replace(
    regexp_replace(descriptor, '^(SQ \*|PAYPAL \*|TST\* |SP )', ''), ' (REF)?\d+.*$', ''))"""


def keyword_sql(p):
    sums = ", ".join(
        f"count_if(contains(m, '{word}')),"
        f" coalesce(sum(amount_usd) FILTER (contains(m, '{word}')), 0)"
        for word in p["keywords"]
    )
    return f"""
        SELECT {sums} FROM (SELECT lower(memo) AS m, amount_usd FROM payments WHERE memo NOTNULL)
    """


def scam_sql(p):
    pattern = rf"(?i)\b({'|'.join(p['phrases'])})\b"
    return f"""
        SELECT amount_usd, txn_id, lower(regexp_extract(memo, '{pattern}', 1)), memo FROM (
            SELECT amount_usd, txn_id, memo FROM payments
            WHERE kind = 'transfer' AND amount_usd >= $min_usd AND regexp_matches(memo, '{pattern}')
            ORDER BY 1 DESC, 2 DESC LIMIT 300)
    """


JOBS = [
    Job(
        jobs.memo_keyword_hits,
        params=lambda r, f: dict(keywords=r.sample(WORDS, r.randint(3, 6))),
        weights=(5, 3, 3),
        large_state=False,
        interactive=True,
        sql=keyword_sql,
        rows=single,
    ),
    Job(
        jobs.personal_data_in_memos,
        params=lambda r, f: dict(since=day(r, f, 0, 150)),
        weights=(1, 0.3, 2),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT count_if(regexp_matches(memo, '{jobs.PII['email'].pattern}')),
                count_if(regexp_matches(memo, '{jobs.PII['phone'].pattern}')),
                count_if(regexp_matches(memo, '{jobs.PII['url'].pattern}', 'i'))
            FROM payments WHERE memo IS NOT NULL AND ts >= $since
        """,
        rows=single,
    ),
    Job(
        jobs.scam_wording_alerts,
        params=lambda r, f: dict(phrases=r.sample(WORDS, 4), min_usd=r.randint(100, 600)),
        weights=(4, 3, 1),
        large_state=False,
        interactive=True,
        sql=scam_sql,
    ),
    Job(
        jobs.common_memo_words,
        params=lambda r, f: period(r, f, 14, 90),
        weights=(1, 0.5, 0.5),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT word, count(*) FROM (
                SELECT unnest(regexp_extract_all(lower(memo), '[a-z][a-z][a-z]+')) AS word
                FROM payments WHERE memo IS NOT NULL AND {IN_PERIOD})
            GROUP BY 1 HAVING word NOT IN ({quoted(sorted(jobs.STOP_WORDS))})
            ORDER BY 2 DESC, 1 LIMIT 40
        """,
    ),
    Job(
        jobs.volume_by_processor,
        params=lambda r, f: period(r, f, 28, 92),
        weights=(2, 1, 3),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT CASE WHEN descriptor ^@ 'SQ *' THEN 'Square'
                WHEN descriptor ^@ 'PAYPAL *' THEN 'PayPal' WHEN descriptor ^@ 'TST* ' THEN 'Toast'
                WHEN descriptor ^@ 'SP ' THEN 'Shopify' ELSE 'direct' END,
                count(*), sum(amount_usd), count_if(is_fraud)
            FROM payments WHERE kind = 'purchase' AND {IN_PERIOD} GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.top_trading_names,
        params=lambda r, f: dict(country=r.choice(COUNTRIES[:4]), since=day(r, f, 60, 160)),
        weights=(1.5, 0.5, 1.5),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT {CLEAN_NAME}, sum(n) FROM (
                SELECT descriptor, count(*) AS n FROM payments
                WHERE merchant IS NOT NULL AND country = $country AND ts >= $since GROUP BY 1)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100
        """,
    ),
    Job(
        jobs.watchlist_terms_in_descriptors,
        params=lambda r, f: dict(
            period(r, f, 1, 14),
            terms=r.sample(["HARBOR CAFE", "NOVA GAMES", "LAGOS", "BLUE HARBOR", "NOVA"], 3)
            + r.sample(["TEHRAN", "HAVANA", "PYONGYANG", "CRIMEA", "DAMASCUS"], 3),
        ),
        weights=(3, 1, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT country, count(*) FROM payments WHERE {IN_PERIOD}
                AND regexp_matches(strip_accents(descriptor), '{'|'.join(p['terms'])}', 'i')
            GROUP BY 1
        """,
        rows=keyed,
    ),
    # SQL has no counterpart of difflib's ratio.
    Job(
        jobs.lookalike_merchant_names,
        params=lambda r, f: dict(
            period(r, f, 3, 14),
            brand=r.choice(["BLUE HARBOUR CAFE", "NOVA GAMING", "NOVA GAMEZ"]),
            cutoff=r.uniform(0.5, 0.65),
        ),
        weights=(0.5, 1, 0.3),
        large_state=True,
        interactive=True,
    ),
    Job(
        jobs.invoices_paid_by_several,
        params=lambda r, f: dict(min_usd=r.randint(10, 80)),
        weights=(0.7, 0.5, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT count(DISTINCT account) AS n, number, sum(amount_usd) FROM (
                SELECT account, amount_usd,
                    try_cast(regexp_extract(memo, 'INV-([0-9]+)', 1) AS BIGINT) AS number
                FROM payments WHERE amount_usd >= $min_usd AND contains(memo, 'INV-'))
            WHERE number IS NOT NULL GROUP BY 2 HAVING n > 1 ORDER BY 1 DESC, 2 DESC LIMIT 100
        """,
    ),
]

JOBS = typed_enums(JOBS)

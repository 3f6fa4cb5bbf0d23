"""No row of totals loads unasked, and no record is left out as one."""

import random
import re

import pytest

KEYLESS = "--line-column=line --header-line=1"


SHOPS = "shop,city,amount\nInn,Bonn,5.5\nBar,Rome,6\n"
RECORDS = [("Inn", "Bonn", 5.5), ("Bar", "Rome", 6.0)]


@pytest.mark.parametrize(
    "row",
    [
        "Total amount,,11.5",
        "Total (2 shops),,11.5",
        "Gesamtergebnis,,11.5",
        "Grand Total:,2,11.5",
        "Shops total,-,11.5",
        "** Sum **,,11.5",
        "2026,Total,11.5",
        "Итого,,11.5",
        ",,11.5",
        "2026,Total amount,11.5",
        "Total,11.5",
    ],
)
def test_a_row_of_totals_is_never_a_record_unasked(load, row):
    assert "line 4: this looks like a row of totals" in load(SHOPS + row, KEYLESS)
    assert load(SHOPS + row + "\n,,\n", KEYLESS + " --totals skip") == RECORDS
    assert "rows of totals left out: line 4" in load.said


@pytest.mark.parametrize(
    "row",
    [
        "TOTAL EUR,all,11.5",
        "All shops,,11.5",
        "Total amount,,99",
        "Grand total in EUR,all,11.5",
        "Totalbetrag,all,11.5",
        "Total amount,,11.5 EUR",
        "Total Wine,,7",
        "Total Energies,Paris,11.5",
        "Total,Paris,11.5",
        "Kiosk,,11.5",
    ],
)
def test_a_row_that_may_be_a_record_is_left_out_only_by_its_line(load, row):
    for options in KEYLESS, KEYLESS + " --totals skip":
        said = load(SHOPS + row, options)
        assert "line 4: this looks like a row of totals" in said and "--totals 4" in said
    assert load(SHOPS + row + "\n,,\n", KEYLESS + " --totals 4") == RECORDS
    assert "rows of totals left out: line 4" in load.said
    assert len(load(SHOPS + row, KEYLESS + " --totals load")) == 3


@pytest.mark.parametrize(
    "text, line",
    [
        ("shop,n\nA,2\nB,3\nTotal Wine,5\nC,4\n", 4),
        ("shop,n\nA,2\nB,3\nTotal Wine,5\n", 4),
        ("shop,n\nA,2\nB,3\nDim Sum,5\nC,4\nTotal,14\n", 4),
        ("shop,n\nA,2\nB,3\nTotal,5\nC,4\n", 4),
        ("shop,city,n,m\nA,Ulm,2,7\nB,Rome,3,1\nTotal Wine,,5,4\nC,Ulm,4,4\n", 4),
        ("shop,city,n\nA,Ulm,2\nB,Rome,3\nTotal Wine,,5\nC,Ulm,4\nTotal,,14\n", 4),
        ("id,shop,n\n1,A,5\n2,B,6\n3,Total,11\n", 4),
        ("id,shop,n\n1,A,10\n2,B,20\n3,Total,30\n", 4),
        ("n,shop\n5,A\n6,B\n99,Total\n", 4),
        ("n,city,shop\n5,Ulm,A\n6,Rome,B\n11,all,Total amount\n", 4),
        ("shop,n\nA,5\n\nEnd of report,\n", 4),
        ("Sales,\nshop,n\nA,5\nSales (continued),\nB,6\n", 4),
        ("id,day,shop\n2,2026-01-02,A\n5,2026-01-03,B\n7,,Total\n", 4),
        ("shop,day,id\nA,2026-01-02,120\nB,2026-01-03,250\nTotal,,370\n", 4),
        ("shop,day,id\nA,2026-01-02,10001\nTotal,,10002\n", 3),
        ("shop,city,n\nA,Bonn,2.5\nTotal,,2.5\n", 3),
        ("shop,city,n\nA,Bonn,2\nB,Rome,3\nTotal,,9\n", 4),
        ("shop,city,n\nA,,2\nB,Rome,3\nTotal,,9\n", 4),
        ("shop,city,n\nA,Bonn,2\nTotal,,9\nB,Rome,3\n", 3),
    ],
)
def test_skipping_totals_drops_no_record(load, text, line):
    options = f"--line-column=line --header-line={2 if text.startswith('Sales,') else 1}"
    assert f"line {line}: this looks like" in load(text, f"{options} --totals skip")


@pytest.mark.parametrize(
    "text, line",
    [
        ("n,shop\n5,A\n6,B\n11,Total\n", 4),
        ("id,n,shop\n1,5,A\n2,6,B\n,11,Grand total\n", 4),
        ("day,n,city,shop\n2026-01-01,5,Bonn,A\n2026-01-02,6,Rome,B\n,11,,Total amount\n", 4),
        ("n,shop\n11,Total\n5,A\n6,B\n", 2),
    ],
)
def test_a_total_of_few_whole_numbers_stops_the_load_and_goes_by_its_line(load, text, line):
    assert f"line {line}: this looks like a row of totals" in load(text, KEYLESS)
    assert [row[-1] for row in load(text, f"{KEYLESS} --totals {line}")] == ["A", "B"]


def test_the_lines_of_totals_are_rows_of_one_file(load):
    text = SHOPS + "Total Wine,,7\nTotal,,18.5\n"
    assert load(text, KEYLESS + " --totals 5") == [*RECORDS, ("Total Wine", "", 7.0)]
    assert load(text, KEYLESS + " --totals 4,5") == RECORDS
    assert "line 6: --totals names it" in load(text, KEYLESS + " --totals 5,6")
    assert "one file" in load([text, text], KEYLESS + " --totals 5")


@pytest.mark.parametrize(
    "text",
    [
        "n,shop\n5.5,A\n6,B\n11.5,Total\n",
        "n,m,shop\n5,1,A\n6,4,B\n11,5,Total:\n",
        "id,n,shop\n1,5.5,A\n2,6,B\n,11.5,Grand total\n",
        "a,b,c,d,e,shop\n1,2,3,4,5,A\n4,1,1,1,1,B\n5,3,4,5,6,Total\n",
        "day,n,city,shop\n2026-01-01,5.5,Bonn,A\n2026-01-02,6,Rome,B\n,11.5,,Total amount\n",
        "n,shop\n11.5,Total\n5.5,A\n6,B\n",
    ],
)
def test_the_word_may_come_after_the_sums(load, text):
    assert "this looks like a row of totals" in load(text, KEYLESS)
    assert [row[-1] for row in load(text, KEYLESS + " --totals skip")] == ["A", "B"]


@pytest.mark.parametrize("options", [KEYLESS, "--key {}"])
@pytest.mark.parametrize(
    "text",
    [
        "shop,n\nShell,40\nTotal,45\nAral,30\n",
        "shop,n\nTotal,45\nShell,40\nAral,30\n",
        "shop,n,memo\nShell,40,fuel\nTotal,45,\nAral,30,\n",
        "shop,city,n,memo\nShell,Bonn,40,x\nTotal,Nice,45,\nAral,Rome,30,y\n",
        "shop,city,n\nShell,Bonn,40\nAral,Rome,30\nTotal Energies,Nice,\n",
        "id,shop,n\n1,Shell,50\n2,Total,50\n3,Aral,7\n",
        "id,shop,n\n1,Shell,40\n2,Aral,30\n3,Total,45\n",
        "shop,city,n\nA,Bonn,10\nB,Rome,20\nC,,30\n",
        "shop,city,n\nA,Bonn,0\nB,Rome,20\nC,,20\n",
        "name,age\nAnn,unknown\nBob,5\n",
        "user,role\nann,admin\nbob,user\n",
        "id,state\nk1,TX\nk2,ID\n",
        "city,kind\nBonn,city\nOye,village\n",
        "code,name,kind\nA1,Pen,tool\nA2,Name,tag\nA3,Cup,dish\n",
    ],
)
def test_an_ordinary_record_is_neither_totals_nor_a_header(load, text, options):
    key = text.split(",")[0]
    loaded = load(text, options.format(key))
    assert isinstance(loaded, list) and len(loaded) == text.count("\n") - 1, loaded


@pytest.mark.parametrize(
    "text",
    [
        "id,day,item,shop\n1,2026-01-02,Pen,A\n2,2026-04-29,Tea,B\n3,,Tea,Total\n",
        "id,day,shop\n2,2026-01-02,A\n5,2026-01-03,B\n7,,Total\n",
        "id,year,day,shop\n10001,2026,2026-01-02,A\n10002,2026,,Total\n10003,2026,2026-01-04,B\n",
        "shop,day,id\nA,2026-01-02,1\nB,2026-01-03,2\nTotal,,3\nC,2026-01-05,4\n",
    ],
)
def test_no_record_is_left_out_for_its_key(load, text):
    loaded = load(text, "--key id --totals skip")
    assert "may be a record" in loaded or len(loaded) == text.count("\n") - 1, loaded


def test_a_subtotal_may_count_on_from_its_group(load):
    assert (
        len(
            load(
                "n,a,b\n1,N,x\n5,N,y\n6,N,Total\n17,S,x\n82,S,y\n99,S,Total\n",
                KEYLESS + " --totals skip",
            )
        )
        == 4
    )
    text = "a,b,n\nN,x,4\nN,y,8\nN,Total,12\nS,x,17\nS,y,82\nS,Total,99\nTotal,,111\n"
    assert len(load(text, KEYLESS + " --totals skip")) == 4


def test_totals_at_the_top_between_groups_and_without_gaps(load):
    text = "shop;n\nTotal shops;10\nA;1\nB;2\nNorth total;3\nC;3\nD;4\nSouth total;7\nTotal;10\n"
    assert "row of totals" in load(text, KEYLESS)
    assert load(text, KEYLESS + " --totals skip") == [("A", 1), ("B", 2), ("C", 3), ("D", 4)]
    assert len(load(text, KEYLESS + " --totals load")) == 8


def test_a_record_with_such_a_name_is_never_left_out(load):
    firms = "Total Energies,Paris,7\nSummer,,8\nTotal,Nice,9\nDim Sum,Oslo,1\n"
    assert len(load(SHOPS + firms, KEYLESS)) == 6
    assert len(load(SHOPS + firms + "Total amount,,36.5\n", KEYLESS + " --totals skip")) == 6
    text = SHOPS + "Total Wine,,7\nTotal,,18.5\n"
    assert "line 4: this looks like a row of totals" in load(text, KEYLESS + " --totals skip")


def test_a_last_row_that_may_be_either_is_not_loaded_when_totals_are_skipped(load):
    assert "is not the sum" in load(SHOPS + "Total amount,EUR,99", KEYLESS + " --totals skip")


def test_totals_are_known_across_the_blocks_of_a_large_file(load):
    text = "shop,n\n" + "".join(f"shop number {i},{i}\n" for i in range(300_000))
    text += f"Total of shops,{sum(range(300_000))}\n"
    assert "line 300002: this looks like a row of totals" in load(text, "--key shop --dry-run")


@pytest.mark.parametrize("total", ["Total,,11.5", "TOTAL EUR,all,11.5", ",,11.5"])
@pytest.mark.parametrize(
    "below",
    [
        ",,\nPrinted by Ann,,\n",
        ",,\nAnn,,\nPage 1 of 1,,\n",
        "\nRows:,2,\n",
        "Printed by Ann,,\n",
        "\nAnn,,\nTotal records:,2,\n",
        "\nAnn,,\nRows:,2,\n",
        "Rows:,2,\nTotal records:,2,\n",
    ],
)
def test_the_advice_for_remarks_leaves_out_the_totals_too(load, total, below):
    options = KEYLESS
    for _ in range(3):
        loaded = load(f"{SHOPS}{total}\n{below}", options)
        if isinstance(loaded, str):
            options = KEYLESS + " " + re.search(r"--totals (skip|[\d,]*\d)", loaded)[0]
    assert loaded == RECORDS


def test_lines_go_with_skip_and_load(load):
    text = SHOPS + "Total,,11.5\n\nPrinted by Ann,,\n"
    assert load(text, KEYLESS + " --totals skip,6") == RECORDS
    assert load(text, KEYLESS + " --totals load,6") == [*RECORDS, ("Total", "", 11.5)]


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize(
    "text, line",
    [
        ("shop,amount\nA,CHF 5.00\nB,CHF 6.00\nTotal,CHF 11.00\n", 4),
        ("who,time\nA,1:30\nB,2:15\nTotal,3:45\n", 4),
        ("shop,n,share\nA,5,45%\nB,6,55%\nTotal,12,100%\n", 4),
        ("day,shop,n\n2026-01-01,A,5.33\n2026-01-02,B,14.66\n2026-01-31,Total,20.00\n", 4),
        ("city,shop,n\nBonn,Total,12\nBonn,A,5\nBonn,B,7\nUlm,Total,13\nUlm,C,4\nUlm,D,9\n", 2),
        ("city,shop,n\nBonn,A,5\nBonn,B,7\nBonn,,12\nUlm,C,4\nUlm,D,9\nUlm,,13\n,,25\n", 8),
        ("a,b,n\nN,x,5\nN,y,7\nN,NULL,12\nS,x,4\nS,NULL,4\nNULL,NULL,16\n", 7),
        ("a,b,n\nN,Total,5\nN,x,5\nS,Total,13\nS,x,4\nS,y,9\n", 2),
        ("a,b,n\nTotal,Total,25\nN,Total,12\nN,x,5\nN,y,7\nS,Total,13\nS,x,4\nS,y,9\n", 2),
        ("shop,a,b\nA,1,5\nB,3,9\nAll,4,14\nSource: ERP,,\n", 4),
        ("id,shop,n\nx,A,5\ny,Total,2\nz,B,4\nz,Total,11\n", 5),
    ],
)
def test_totals_that_are_not_plain_sums_stop_the_load(load, text, line, options):
    assert f"line {line}: this looks like a row of totals" in load(text, options)


def test_the_margins_of_pandas_are_totals(load):
    text = "shop,jan,feb,All\nA,5,1,6\nB,6,3,9\nAll,11,4,15\n"
    assert "line 4: this looks like a row of totals" in load(text, KEYLESS)
    assert load(text, KEYLESS + " --totals skip") == [("A", 5, 1, 6), ("B", 6, 3, 9)]


@pytest.mark.parametrize(
    "text",
    [
        "coupon,order,n\nSAVE,1,2\nSAVE,2,3\nSAVE,3,1\n,4,6\nSAVE,5,5\n,6,4\n",
        "shop,a,b,c\nx,5,3,4\ny,6,2,7\nz,7,1,2\ny,4,1,3\ny,4,,8\n",
        "shop,a,b,c\nx,4.5,1,3\nz,14,8,5\ny,7,2,8\nw,1,5,7\n,9.5,8,1\n",
        "debit,credit\n200,\n100,\n,10\n10,\n,20\n200,\n,10\n,20\n",
    ],
)
def test_a_record_without_its_first_field_is_no_row_of_totals(load, text):
    loaded = load(text, KEYLESS)
    assert isinstance(loaded, list) and len(loaded) == text.count("\n") - 1, loaded


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize(
    "rows, lines",
    [
        (",,25 N,,12 N,x,5 N,y,7 S,,13 S,x,4 S,y,9", "2,3,6"),
        ("NULL,NULL,25 N,NULL,12 N,x,5 N,y,7 S,NULL,13 S,x,4 S,y,9", "2,3,6"),
        ("N,x,5 N,y,7 N,,12 S,x,4 S,y,9 S,,13 W,x,3 W,y,8 W,,11", "4,7,10"),
        (",,88.25 N,x,50.5 S,y,30.25 W,z,7.5", "2"),
        ("2025,,710 2025,1,333 2025,2,377 2026,,95 2026,1,41 2026,2,54", "2,5"),
    ],
)
def test_totals_without_a_word(load, rows, lines, options):
    text = "a,b,n\n" + rows.replace(" ", "\n")
    said = load(text, options)
    assert "this looks like a row of totals" in said and f"--totals {lines}," in said
    count = len(rows.split())
    assert len(load(text, f"{KEYLESS} --totals {lines}")) == count - len(lines.split(","))
    assert len(load(text, f"{KEYLESS} --totals load")) == count


@pytest.mark.parametrize("way", ["rounded", "by amount", "in a block", "no grand total"])
@pytest.mark.parametrize("seed", range(5))
def test_a_rollup_that_is_rounded_or_sorted(load, way, seed):
    rng, rows = random.Random(seed), []
    for region in "ABCDEF":
        amounts = [round(rng.uniform(50, 9000), 6 if way == "rounded" else 2) for _ in range(5)]
        rows += [*zip([region] * 5, "abcde", amounts), (region, "", sum(amounts))]
    if way != "no grand total":
        rows.append(("", "", sum(amount for _, item, amount in rows if item)))
    if way != "rounded":
        rows.sort(key=lambda row: -row[2] if way == "by amount" else row[1])
    text = "region,item,amount\n" + "".join(f"{a},{b},{c:.2f}\n" for a, b, c in rows)
    lines = ",".join(str(line) for line, row in enumerate(rows, 2) if not row[1])
    assert "looks like a row of totals" in load(text, KEYLESS)
    assert len(load(text, f"{KEYLESS} --totals {lines}")) == 30


def test_a_payment_that_settles_the_rows_above_is_a_record(load):
    rng, text = random.Random(0), "date,type,category,amount\n"
    for month in range(1, 5):
        amounts = [round(rng.uniform(3, 200), 2) for _ in range(4)]
        for day, amount in enumerate(amounts, 1):
            text += f"2026-0{month}-0{day},Sale,Food,{amount}\n"
        text += f"2026-0{month}-28,Payment,,{sum(amounts):.2f}\n"
    loaded = load(text, "--key date")
    assert isinstance(loaded, list) and len(loaded) == 20, loaded


def test_a_total_without_a_word_above_a_large_file(load):
    rows = "".join(f"s{i},{i % 97}\n" for i in range(50_000))
    total = sum(i % 97 for i in range(50_000))
    assert "line 2: this looks like" in load(f"shop,n\n,{total}\n{rows}", KEYLESS)
    assert len(load(f"shop,n\n,{total + 1}\n{rows}", KEYLESS)) == 50_001


def test_plain_files_of_small_numbers_and_gaps_load(load):
    def plain(rng):
        rows = [
            f"{rng.choice(['x', 'y', 'z', ''] if 0 < i < 11 else 'xyz')},{rng.randint(1, 9)},"
            f"{rng.choice([1, 2, 3, 5, ''] if 0 < i < 11 else [1, 2])}\n"
            for i in range(12)
        ]
        return "shop,n,m\n" + "".join(rows)

    loaded = load([plain(random.Random(seed)) for seed in range(500)], KEYLESS)
    assert isinstance(loaded, list) and len(loaded) == 6000, loaded


@pytest.mark.parametrize("line", [",,-----", "----,----,------", "=========", ",,─────"])
def test_a_ruled_line_is_no_record_unasked(load, line):
    header, *rows = SHOPS.splitlines()
    for parts in [header, line, *rows], [header, rows[0], line, rows[1]], [header, *rows, line]:
        text = "\n".join(parts)
        assert f"line {parts.index(line) + 1}: this looks like a ruled" in load(text, KEYLESS)
        assert load(text, KEYLESS + " --totals skip") == RECORDS
    assert load(f"{SHOPS}{line}\n,,11.5\n{line}\n", KEYLESS + " --totals skip") == RECORDS


def test_dashes_may_be_a_records_values(load):
    assert len(load(SHOPS + "Pub,---,---\n-,-,-\n", KEYLESS)) == 4
    assert len(load(SHOPS + ",,-----\n", KEYLESS + " --totals load")) == 3
    assert len(load("mark\nA\n---\n", "--key mark")) == 2


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize(
    "groups",
    [[[378], [100, 201], [50, 76]], [[5, 7], [9], [4, 8]], [[5], [7]], [[5, 7], [0], [4, 9]]],
)
def test_the_total_of_a_group_of_one_row_hides_no_others(load, groups, options):
    rows, lines = [], []
    for name, group in zip(["West", "North", "South"], groups):
        rows += [f"Shop,{n}" for n in group] + [f"Total {name},{sum(group)}"]
        lines.append(str(len(rows) + 1))
    text = "\n".join(["shop,n", *rows, "Kiosk,3"])
    assert f"--totals {','.join(lines)}," in load(text, options)
    assert len(load(text, f"{KEYLESS} --totals {','.join(lines)}")) == len(rows) - len(lines) + 1


def test_a_grand_total_is_found_below_the_total_of_one_row(load):
    text = (
        "shop,n\nA,378\nTotal West,378\nB,100\nC,201\nTotal North,301\nReport total,679\nKiosk,3\n"
    )
    assert "--totals 3,6,7," in load(text, KEYLESS)


def test_a_count_below_the_table_needs_no_blank_line(load):
    assert "line 4: this looks like a remark" in load(SHOPS + "Rows:,2,\n", KEYLESS)
    assert load(SHOPS + "Rows:,2,\n", KEYLESS + " --totals 4") == RECORDS
    for rows in "Apples:,5\nPears:,7\n", "Figs,1\nApples:,5\nLimes,2\nPears:,7\n":
        assert len(load("item,n\n" + rows, "--key item")) == rows.count("\n")


@pytest.mark.parametrize("options", ["--key move", "--key move --totals skip"])
def test_a_product_with_such_a_name_adds_up_by_chance(load, options):
    def moves(seed):
        rng = random.Random(seed)
        products = ["Colgate Total", *"ABCDEFGHIJKLMNOPQRSTUVWXYZ"]
        return "move,day,product,change\n" + "".join(
            f"{seed * 1000 + i},2026-01-{rng.randint(10, 28)},{rng.choice(products)},"
            f"{rng.randint(-3, 3)}\n"
            for i in range(1000)
        )

    loaded = load(list(map(moves, range(20))), options)
    assert isinstance(loaded, list) and len(loaded) == 20_000, loaded


def test_a_last_total_with_a_colon_is_no_remark(load):
    text = "shop,n\nA,5\nB,7\nTotal East,12\nC,4\nD,9\nTotal West,13\nTotal:,25\n"
    assert len(load(text, KEYLESS + " --totals skip")) == 4


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize("odd_day", [0, 1])
def test_a_total_that_leaves_out_a_row_hides_no_others(load, odd_day, options):
    rows = []
    for day in range(7):
        rows += ["Voided sale,19.99"] * (day == odd_day)
        rows += [f"Tea,{10 + day}.15", "Jam,30.20", f"Daily total,{40 + day}.35"]
    text = "\n".join(["item,amount", *rows])
    lines = ",".join(str(line) for line, row in enumerate(rows, 2) if "total" in row)
    assert f"--totals {lines}," in load(text, options)
    assert len(load(text, f"{KEYLESS} --totals {lines}")) == 15


INCOME_STATEMENT = (
    "item,amount\nSales,5000\nFees,250\nTotal Income,5250\nGross Profit,5250\n"
    "Rent,1200\nWages,2100\nTotal Expenses,3300\nNet Income,1950\n"
)


def test_a_total_below_a_result_that_has_no_word_for_it(load):
    assert "--totals 4,8," in load(INCOME_STATEMENT, KEYLESS)


@pytest.mark.parametrize(
    "rows",
    [
        "Sales,500 Margin,310 Rent,80 Wages,140 Total_costs,220 Result,90",
        "Sales,50 Margin,31 Rent,8 Wages,14 Total_costs,22 Result,9",
        "Sales,50.5 Fees,3.1 Margin,31.25 Rent,8.75 Total_costs,8.75 Result,22.5",
    ],
)
@pytest.mark.parametrize("options", ["--key item", "--key item --totals skip"])
def test_a_total_of_any_run_of_rows_stops_the_load(load, rows, options):
    text = "item,n\n" + rows.replace(" ", "\n").replace("_", " ")
    assert "line 6: this looks like a row of totals" in load(text, options)
    assert len(load(text, "--key item --totals 6")) == 5
    assert len(load(text, "--key item --totals load")) == 6


def test_results_and_totals_are_left_out_by_their_lines(load):
    assert len(load(INCOME_STATEMENT, KEYLESS + " --totals 4,5,8,9")) == 4


@pytest.mark.parametrize("null", ["(null)", "(NULL)", "[null]", "[NULL]", "<null>", "<NULL>"])
def test_a_rollup_as_a_tool_for_sql_marks_it(load, null):
    text = "a,b,n\nN,x,611\nN,y,937\nN,~,1548\nS,x,173\nS,y,829\nS,~,1002\n~,~,2550\n"
    text = text.replace("~", null)
    assert "looks like a row of totals" in load(text, KEYLESS)
    assert "--totals 4,7," in load(text[: text.rindex(f"{null},{null}")], KEYLESS)
    assert len(load(text, f"{KEYLESS} --totals 4,7,8")) == 4
    assert load(f"id,s,n\n1,{null},{null}\n2,x,5\n", "--key id") == [(1, null, None), (2, "x", 5)]


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize(
    "rows, lines",
    [
        ("Ohio,,120 Texas,,343 Total,,968 Utah,,505", "4"),
        ("N,Tea,61 N,Total,154 N,Wine,93 S,Tea,17 S,Total,99 S,Wine,82", "3,6"),
        ("N,x,61 N,y,93 S,x,17 S,y,82 W,x,5 W,y,9 N,Total,154 S,Total,99 W,Total,14", "8,9,10"),
        ("N,Tea,61.17 N,Total,154.51 N,Wine,93.33 S,Tea,17.5 S,Total,99.75 S,Wine,82.25", "3,6"),
    ],
)
def test_totals_with_a_word_may_be_sorted_anywhere(load, rows, lines, options):
    text = "a,b,n\n" + rows.replace(" ", "\n")
    kept = load(text, f"{KEYLESS} --totals {lines}")
    assert len(kept) == len(rows.split()) - len(lines.split(","))
    said = load(text, options)
    assert (said == kept and "skip" in options) or "looks like a row of totals" in said


@pytest.mark.parametrize("options", [KEYLESS, KEYLESS + " --totals skip"])
@pytest.mark.parametrize("above", [["Average,322.67"], ["Min,120", "Average,322.67"]])
def test_a_total_among_other_figures_below_the_table(load, above, options):
    rows = ["state,n", "Ohio,120", "Texas,343", "Utah,505", *above, "Total,968", "Max,505"]
    assert f"line {len(rows) - 1}: this looks like a row of" in load("\n".join(rows), options)
    lines = ",".join(map(str, range(5, len(rows) + 1)))
    assert len(load("\n".join(rows), f"{KEYLESS} --totals {lines}")) == 3


def long_file_with_its_total_inside():
    rows = [("Ohio" if row < 6000 else "Utah", row * row % 997 + 1) for row in range(12_000)]
    rows.insert(6000, ("Total", sum(n for _, n in rows)))
    return " ".join(f"{state},x,{n}" for state, n in rows)


UNMARKED = pytest.mark.known_issue("file-26", raises=AssertionError)


@pytest.mark.parametrize(
    "rows, lines",
    [
        ("FR,x,100.25 DE,x,230.1 UK,x,55.4 ALL,x,385.75", [5]),
        ("FR,x,100.25 DE,x,230.1 Ergebnis,x,330.35", [4]),
        ("FR,x,5 DE,x,7 UK,x,9 Yhteensä,x,21", [5]),
        ("2023,x,5 2024,x,7 2025,x,9 Overall,x,21", [5]),
        ("FR,x,100.25 DE,x,-230.1 UK,x,55.4 Net,x,-74.45", [5]),
        ("World,x,385.75 FR,x,100.25 DE,x,230.1 UK,x,55.4", [2]),
        ("N,x,611 N,y,937 N,ALL,1548 S,x,173 S,y,829 S,ALL,1002", [4, 7]),
        ("N,x,611 N,y,937 N,*,1548 O,x,4 O,*,4 S,x,173 S,y,829 S,*,1002 *,*,2554", [4, 6, 9, 10]),
        ("N,x,12.5 N,x,7.25 N_Ergebnis,x,19.75 O,x,3.5 O,x,8.1 O_Ergebnis,x,11.6", [4, 7]),
        (long_file_with_its_total_inside(), [6002]),
        pytest.param(
            " ".join(f"S{n},{n * 7 + 100},1" for n in range(18)) + " Number_of_records,18,",
            [20],
            marks=UNMARKED,
        ),
        pytest.param("N,,15 N,x,6 N,y,9 S,,6 S,x,6", [2, 5], marks=UNMARKED),
        pytest.param(
            "N,x,12 N,y,8 N,z,5 N,Total,26 S,x,11 S,y,14 S,Total,24", [5, 8], marks=UNMARKED
        ),
        pytest.param("N,x,5 S,y,6 By:_ONS,,", [4], marks=UNMARKED),
    ],
    ids=range(14),
)
def test_a_total_stops_the_load_whatever_its_word(load, rows, lines):
    rows = [row.replace("_", " ") for row in rows.split()]
    text, named = "\n".join(["a,b,n", *rows]), ",".join(map(str, lines))

    def written(options):
        return [",".join(str(v or "") for v in row) for row in load(text, f"{KEYLESS} {options}")]

    assert written("--totals load") == rows
    kept = [row for line, row in enumerate(rows, 2) if line not in lines]
    assert written(f"--totals {named}") == kept
    assert f"--totals {named}," in load(text, KEYLESS)


@pytest.mark.parametrize(
    "rows",
    [
        "a,1 b,2 c,3",
        "Tea,4.99 Jam,9.99 Box,14.98",
        "a,10 b,15 c,25 d,50",
        "a,40 b,25 c,10 d,5",
        "a,-2 b,5 c,1 d,4",
        "2026-01-01,100.25 2026-01-02,230.1 2026-01-03,55.4 2026-01-04,385.75",
    ],
)
def test_a_sum_that_chance_explains_is_a_record(load, rows):
    assert len(load("\n".join(["name,n", *rows.split()]), "--key name")) == len(rows.split())


@pytest.mark.parametrize(
    "rows",
    ["m,52 f,48 All,100", "a,10 b,15 c,25 ALL,50", "a,-2 b,5 c,1 Net,4", "a,1 b,2 Ergebnis,3"],
)
def test_a_small_sum_under_a_word_that_may_name_one(load, rows):
    said = load("\n".join(["name,n", *rows.split()]), "--key name")
    assert f"--totals {len(rows.split()) + 1}," in said


def parts_with(*last_rows):
    return [f"name,n\na{n},2\nb{n},3\nc{n},4\n{row}\n" for n, row in enumerate(last_rows)]


def test_one_of_many_parts_adds_up_by_chance(load):
    assert len(load(parts_with("d,9", "e,8", "f,7", "g,6"), "--key name")) == 16


@pytest.mark.parametrize("last_rows", ["d,9 e,9 f,9 g,6", "d,8 ALL,9 f,7 g,6"])
def test_totals_in_several_files(load, last_rows):
    assert "load that file alone" in load(parts_with(*last_rows.split()), "--key name")


def test_a_total_below_one_quoted_name(load):
    assert "--totals 5," in load('"ID",usd\n"a",5\n"b",7\n"c",9\n"Total",21\n', "--key ID")


@pytest.mark.parametrize("text", ["-----\nA\nB\n\n(2 rows affected)", "A\nB\n(2 rows)"])
def test_what_an_sql_shell_writes_around_one_column(load, text):
    assert "--totals skip" in load(f"id\n{text}\n", "--key id")
    assert load(f"id\n{text}\n", "--key id --totals skip") == [("A",), ("B",)]


def test_a_payout_on_the_day_of_its_charges_is_a_record(load):
    rng, text = random.Random(0), "date,type,customer,amount\n"
    for day in range(1, 5):
        amounts = [round(rng.uniform(3, 200), 2) for _ in range(4)]
        text += "".join(f"2026-01-0{day},charge,Ann,{amount}\n" for amount in amounts)
        text += f"2026-01-0{day},payout,,{sum(amounts):.2f}\n"
    assert [row[1] for row in load(text, KEYLESS)] == (["charge"] * 4 + ["payout"]) * 4


def test_the_german_word_for_a_result_may_be_a_records(load):
    text = "schritt;n\nStart;1200\nFrage;900\nErgebnis;650\n"
    assert load(text, "--key schritt --totals skip")[0] == ("Ergebnis", 650)


@pytest.mark.parametrize(
    "text, line",
    [
        ("n,shop\n5,A\n6,B\n11,Total\n", 4),
        ("id,n,shop\n1,5,A\n2,6,B\n,11,Grand total\n", 4),
        ("day,n,city,shop\n2026-01-01,5,Bonn,A\n2026-01-02,6,Rome,B\n,11,,Total amount\n", 4),
        ("n,shop\n11,Total\n5,A\n6,B\n", 2),
    ],
)
def test_a_sum_of_few_whole_numbers_before_its_word_stops_the_load(load, text, line):
    assert f"line {line}: " in load(text, KEYLESS)
    loaded = load(text, f"{KEYLESS} --totals {line}")
    assert [row[-1] for row in loaded] == ["A", "B"], loaded


def test_a_round_payment_to_a_shop_called_total_is_a_record(load):
    rows = [("Inn", 100), ("Bar", 25), ("Inn", 5), ("Bar", 5), ("Total Wine", 10), ("Inn", 50)]
    lines = [f"{n},2026-01-0{n},{shop},{paid}.00\n" for n, (shop, paid) in enumerate(rows, 1)]
    loaded = load("id,day,shop,amount\n" + "".join(lines), "--key=id")
    assert isinstance(loaded, list), loaded
    assert [record[2:] for record in loaded] == rows

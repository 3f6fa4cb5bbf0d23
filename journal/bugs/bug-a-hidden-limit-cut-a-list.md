# A list was cut to a limit that a comprehension's variable hid

Found by an independent tester (a model). A job sorted a list, took `amounts[:k]`, and then `{k: sum(amounts[:k]) for k in (10, 100)}`. Both sums were those of the
function's own `k` items. Release 0.2 had it.

A list keeps only its best items if all later slices have one limit. `same_limit` in `frontend/uses/shortlist.cpp` compared the limits by spelling. It now asks for
the same variable too. `top_counts.cpp` did so already.

Cost: such a job keeps its whole list, as it must.

Test: "the end of a slice is a comprehension's variable of the same name", in `language/near/names.txt`.

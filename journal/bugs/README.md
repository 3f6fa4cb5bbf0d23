# Bugs

One file for each bug or kind of bug: how it was found, how it showed, its cause, its fix and its test. Those that are still open are
the [known issues](../../docs/known-issues.md). The design decisions are in the [journal](../README.md).

They are listed by cause, so that a fix leads to its siblings. The causes are model-labelled, those of bugs from before 0.4 by their titles.

## What one step left for another had too short a name

- wrong-43: [A job that started again kept its changes to the library](wrong-43-a-restart-kept-changes-to-the-library.md)
- [A save took the columns of a run that was given up](bug-a-save-took-the-columns-of-a-run-that-was-given-up.md)
- [loss-213: A share that ran again kept other pages](loss-213-a-share-kept-other-pages.md)
- [loss-214: Another user's writer id or load number](loss-214-another-users-number.md)
- [loss-430: A retry was applied twice](loss-430-a-retry-was-applied-twice.md)
- [wrong-200: A float sum took another job's addends](wrong-200-another-jobs-addends.md)
- [wrong-203: A loop over pairs removed the last row of a large list](wrong-203-last-row-of-a-changed-list.md)
- [wrong-204: A hot key's list lost its last item](wrong-204-last-item-of-a-hot-keys-list.md)
- [wrong-212: A job that was taken over saw a later column](wrong-212-columns-of-a-job-that-moves.md)
- [wrong-214: A library class stayed renamed for the user's next job](wrong-214-renamed-library-class.md)
- [wrong-227: Jobs ignored the variables that choose a numerical kernel](wrong-227-jobs-ignore-the-choice-of-kernel.md)
- [wrong-482: A save that was taken over filled a later table of its name](wrong-482-save-into-a-later-table.md)
- [wrong-570: Of two shares of a load with one key, either record won](wrong-570-shares-of-a-load-with-one-key.md)
- [loss-900: Release 0.4's `restore` skipped pages when it went on from this release's](loss-900-a-restore-resumed-by-another-release.md)
- [wrong-1182: Builds with one protocol number ran each other's machine code](wrong-1182-code-of-another-build.md)

## Unknown was taken for nothing, or a fact had no proof

- wrong-2: [A class's default hid an object's own attribute](wrong-2-class-default-hides-own-attribute.md)
- wrong-3: [A top k took its sort keys too early](wrong-3-top-k-keys-taken-early.md)
- wrong-4: [A resumed loop dropped a large dict's earlier entries](wrong-4-resumed-loop-drops-entries.md)
- wrong-6: [Lazy iterators were read ahead of changes](wrong-6-lazy-iterators-read-ahead.md)
- wrong-11: [Purity, escape and use were judged by names](wrong-11-judged-by-name.md)
- wrong-12: [Types were assumed](wrong-12-assumed-types.md)
- wrong-19: [Refusals that were missed](wrong-19-refusals-that-were-missed.md)
- wrong-44: [Assumed types of URLs, and equal keys of a cache](wrong-44-types-of-urls-and-keys-of-caches.md)
- wrong-45: [An enum with a base of the job's own was taken for its value](wrong-45-enums-with-a-base-of-the-jobs-own.md)
- [A generator over a held entry started late](wrong-waiting-generator-over-a-held-entry.md)
- hole-7: [Job code passed the guards by posing as an import, and could learn whether a path exists](hole-7-posing-as-an-import.md)
- [A value that only an exit reads was stale](bug-a-value-that-only-an-exit-reads.md)
- [A cache was dropped though a name that its function reads was bound again](bug-a-cached-function-read-a-rebound-name.md)
- [An outer loop over a Counter missed a key after `-=`](bug-a-counter-lost-keys-under-an-outer-loop.md)
- [A named tuple's list was frozen before the loop](bug-a-named-tuples-list-was-frozen.md)
- [A value from an earlier turn of an inner loop was made anew](bug-a-value-from-an-earlier-turn.md)
- [A warm cache's function printed again](bug-a-warm-cache-printed-again.md)
- [A class's attributes were taken for Python's own](bug-attributes-taken-for-pythons-own.md)
- [Changes after a step that pieces could not run were missed](bug-changes-after-a-refused-step.md)
- [Picked records and unbuilt lists missed changes to classes](bug-changes-that-picks-and-unbuilt-lists-missed.md)
- [Another class's method was inlined, or a setter was bypassed](bug-classes-that-the-flow-lost.md)
- [A set's order or a heap's layout was dropped, and then seen](bug-orders-that-were-taken-for-unseen.md)
- [A loop that only assigned a held collection's variable never started](bug-assigning-a-held-variable-hung.md)
- [An enum's member that was read through a member was its value](bug-a-member-through-a-member.md)
- [Iterators in a loop's body started late, and methods were looked up late](bug-iterators-that-started-late.md)
- [Keys and defaults were computed at another time than in CPython](bug-keys-and-defaults-taken-early.md)
- [A library call's keyword argument hid its value](bug-keyword-arguments-hid-values.md)
- [Methods that a class borrows from the library were left out](bug-methods-borrowed-from-the-library.md)
- [A `__post_init__` that a dataclass gained later was called](bug-post-init-gained-later.md)
- [A name that is assigned later was taken for its first value](bug-rebound-name-taken-for-its-first-value.md)
- [Two objects made by equal calls became one](bug-two-fresh-objects-became-one.md)
- [Values that the inference gave no type, or a wrong one](bug-values-without-an-inferred-type.md)
- [A count of Decimals, changed keyword defaults, and a cached function's table](bug-counts-defaults-and-cached-tables.md)
- [A total that a handler or a sort key added to was lost](bug-a-handlers-total-was-lost.md)
- [A list was cut to a limit that a comprehension's variable hid](bug-a-hidden-limit-cut-a-list.md)
- [A dict lost and gained keys under its iterator](wrong-70-dict-changed-under-its-iterator.md)
- [A hot key's heap came back in another layout](wrong-hot-key-heap-layout.md)
- [A change to a record's own container was lost](wrong-answer-change-through-a-choice.md)
- [A second reading of the lazy planner: wrong answers through aliases](wrong-answers-through-aliases.md)
- [hang-311: A harmless comparison makes a whole job plain Python](hang-311-a-harmless-comparison-makes-a-job-plain.md)
- [wrong-201: Changes to a lazy collection's entries were not seen](wrong-201-lazy-entries-had-no-type.md)
- [wrong-202: A fused loop lost a heap's layout](wrong-202-fusion-lost-a-heaps-layout.md)
- [wrong-205: A generator that was taken up again had lost its state](wrong-205-resumed-generator-lost-its-state.md)
- [wrong-206: A large defaultdict lacked the keys that lookups added](wrong-206-defaultdict-lacked-looked-up-keys.md)
- [wrong-207: min of a set without a total order missed a TypeError](wrong-207-min-of-a-set-without-a-total-order.md)
- [wrong-208: Changes to a fetched item, and inside a key, were lost](wrong-208-changes-to-copies.md)
- [wrong-209: A special method's effect happened twice](wrong-209-special-method-with-an-unlisted-effect.md)
- [wrong-210: A defaultdict's factory was called too late](wrong-210-factory-was-called-too-late.md)
- [wrong-210: A library's base class was given a stand-in](wrong-210-stand-in-for-a-library-base.md)
- [wrong-223: Pieces ignored settings and patches, and lost what packages print](wrong-223-pieces-ignored-settings-and-patches.md)
- [wrong-224: Generators and arrays were taken to be a turn's own](wrong-224-values-taken-to-be-apart.md)
- [wrong-310: A patch to a library module that was not watched was ignored](wrong-310-patch-in-an-unwatched-module.md)
- [wrong-320: A read overtook a change to an object of the turn](wrong-320-read-overtook-a-change.md)
- [wrong-411: SciPy 1.18's Fourier transforms raised in a job](wrong-411-scipys-fourier-transform.md)
- [wrong-537: A setter's effect happened twice](wrong-537-setter-in-a-constructor.md)
- [wrong-538: A function had another class in pieces](wrong-538-class-of-a-function.md)
- [hang-544: A loop over the records of two tables did not end](hang-544-records-lost-their-columns.md)
- [wrong-923: A node that had not joined gave an empty audit record](wrong-923-an-empty-audit-from-a-starting-node.md)
- [hang-1030: Rule objects that call rules crashed the driver](hang-1030-rules-that-call-rules.md)
- [hang-1037: An imported helper brings a large result to the driver](hang-1037-an-imported-helper-gathers-a-result.md)
- [wrong-1503: Entries that started from one object all got the grand total](wrong-1503-entries-that-start-from-one-object.md)
- [wrong-1500: A loop over a constant set went in another order](wrong-1500-a-loop-over-a-constant-set.md)
- [wrong-1811: An unused lookup of a signalling NaN does not raise](wrong-1811-an-unused-lookup-of-a-signalling-nan.md)
- wrong-1901: [State was stale behind a stop](wrong-1901-state-behind-a-stop.md)
- wrong-1902: [A job's own exceptions lost arguments, updates and their identity](wrong-1902-own-exceptions.md)
- wrong-1903: [Cached helpers lost changes, missed entries or recursed too deep](wrong-1903-dropped-caches.md)
- wrong-1904: [Pieces lacked a class's special methods](wrong-1904-special-methods-left-out.md)
- wrong-1905: [The copy of an array or of a dict's subclass could be told from it](wrong-1905-copies-of-containers.md)
- wrong-1907: [A kept group was read ahead, and `Flag(False)` had the value 0](wrong-1907-a-kept-group-and-flags-of-a-bool.md)
- hang-1911: [`~Flag.A` crashed the driver](hang-1911-an-inverted-flag-crashes-the-driver.md)
- [wrong-1906: A stand-in reaches code that was not followed](wrong-1906-a-stand-in-reaches-code-that-was-not-followed.md)
- [wrong-2170: A word that is missing from the source is taken for proof](wrong-2170-a-missing-word-is-taken-for-proof.md)
- [wrong-2264: A patch through a module's `__dict__` sees only the leaders](wrong-2264-a-patch-through-a-modules-dict.md)
- [promise-2265: `hasattr` or `copy.copy` fetches a large attribute](promise-2265-hasattr-fetches-a-large-attribute.md)
- [wrong-1908: A job mixes two editions of a time zone](wrong-1908-a-job-mixes-two-editions-of-a-time-zone.md)
- [wrong-1909: A client outside UTC gets other days than its local run](wrong-1909-local-time-is-not-the-clients.md)
- wrong-2160: [More short cuts of the lowering had no ground](wrong-2160-more-permissions-of-the-lowering.md)
- wrong-2161: [An array of totals was read too late](wrong-2161-an-array-of-totals-was-read-late.md)
- [wrong-1907: An ignored lookup of an unhashable object did not raise](wrong-1907-an-ignored-lookup-of-an-object.md)
- [wrong-1913: An engine went on after an allocation had failed in it](wrong-1913-an-engine-went-on-after-a-failed-allocation.md)
- [wrong-1914: A constant was folded to poison](wrong-1914-a-constant-was-folded-to-poison.md)
- [wrong-2211: An ignored comparison with a signalling NaN did not raise](wrong-2211-an-ignored-comparison-with-a-signalling-nan.md)
- wrong-2260: [`@wraps` above a cache ran the other function](wrong-2260-wraps-above-a-cache.md)
- wrong-2261: [A dropped cache evicted nothing](wrong-2261-a-dropped-cache-evicted-nothing.md)
- wrong-2262: [A cached match became many](wrong-2262-cached-matches-were-many.md)
- wrong-2263: [A returned group was read ahead](wrong-2263-a-returned-group-was-read-ahead.md)
- wrong-2162: [A hidden change to a cached function's table is missed if it is undone](wrong-2162-a-hidden-change-that-is-undone.md)

## A name or value changed as it travelled

- [wrong-1001, 1002 and 1003: Values changed on the way to pieces, or from them](wrong-1001-values-changed-in-split-loops.md)
- loss-9: [Keys that became one over HTTP](loss-9-nanoseconds-over-http.md)
- loss-9: [Saved keys that differed became one](loss-9-saved-keys-become-one.md)
- wrong-5: [One element that was twice in a large collection became two](wrong-5-one-element-twice.md)
- wrong-13: [The job did not get what the client had](wrong-13-the-job-gets-other-values.md)
- wrong-14: [A changed object came back as the client's unchanged one](wrong-14-changed-objects-came-back-unchanged.md)
- wrong-14: [Results came back changed](wrong-14-results-come-back-changed.md)
- wrong-15: [Large sorts misplaced decimals that were written with a plus](wrong-15-decimals-with-a-plus.md)
- wrong-21: [A NaN's sign, and the order of some sets](wrong-21-nan-signs-and-set-orders.md)
- wrong-21: [Sets of strings had another order than in the client](wrong-21-order-of-sets.md)
- wrong-41: [Records that pose as dicts could not be rebuilt](wrong-41-records-that-pose-as-dicts.md)
- file-1: [Decimals changed on their way to Arrow](file-1-decimals-in-arrow.md)
- file-9: [Periods loaded as numbers, and bytes exported raw](file-9-periods-and-bytes.md)
- file-21: [Exports that did not load again](file-21-exports-that-did-not-load.md)
- hole-4: [Formulas in exported CSV](hole-4-formulas-in-exports.md)
- [A global set of IP networks lost its members](bug-networks-were-hashed-before-the-change.md)
- [A client in a zip refused jobs](bug-a-client-in-a-zip-refused-jobs.md)
- [A job that logs was refused in Jupyter](bug-a-job-that-logs-was-refused-in-jupyter.md)
- [An instance of an enum that is no member became a member](bug-an-instance-of-an-enum-that-is-no-member.md)
- [An unpickled record could not be hashed](bug-an-unpickled-record-lost-its-hash.md)
- [The greatest of the job's own lists came back as a copy](bug-best-list-came-back-as-a-copy.md)
- [Arrow could not join the dictionaries of a column](bug-dictionaries-that-outgrew-their-indices.md)
- [Classes were rebuilt otherwise in pieces, and handlers caught the difference](bug-classes-that-were-rebuilt-otherwise.md)
- [Nulls among the values of an Arrow dictionary](bug-nulls-in-an-arrow-dictionary.md)
- [Ordinary jobs that the client refused](bug-ordinary-jobs-that-were-refused.md)
- [`to_pandas` dropped the attributes that its first item lacked](bug-to-pandas-dropped-attributes.md)
- [file-205: `head` printed other text than is stored](file-205-head-changed-text.md)
- [promise-204: An object with a large attribute could not be returned](promise-204-object-with-a-large-attribute.md)
- [promise-205: Plain library calls and listed results were refused](promise-205-plain-library-calls-were-refused.md)
- [promise-305: The fixes to sending refused jobs that 0.4 answered](promise-305-needless-refusals-after-the-fixes-to-sending.md)
- [wrong-211: A rule's text gets a built-in, or misses a name](wrong-211-names-in-rules-as-text.md)
- [wrong-220: Arrays and frames lost or gained shared memory](wrong-220-arrays-that-share-memory.md)
- [wrong-221: NaNs and sets inside packages' values became others](wrong-221-nans-and-sets-in-pickles.md)
- [wrong-222: Results lost an order, holidays, or NaN against NA](wrong-222-results-that-lost-a-part.md)
- [wrong-225: A patched or edited package gave another answer](wrong-225-patched-or-edited-packages.md)
- [wrong-390: A result is built again by its own methods](wrong-390-a-result-is-built-again.md)
- [wrong-391: The modules of a package that is used as a value arrive empty](wrong-391-modules-of-a-package-arrive-empty.md)
- [wrong-392: Annotations inside a job become strings](wrong-392-inner-annotations-become-strings.md)
- [wrong-393: An inner function's `nonlocal` is sent as the closure's variable](wrong-393-inner-nonlocal-becomes-global.md)
- [wrong-394: Keys that keep their hash are not found](wrong-394-a-kept-hash-is-another.md)
- [wrong-395: Some sent values change unnoticed](wrong-395-sent-values-change.md)
- [wrong-396: A sent module lists its functions twice, and in another order](wrong-396-a-module-lists-other-members.md)
- [wrong-399: A sent subclass of frozenset had another order](wrong-399-a-sent-kind-of-set-has-another-order.md)
- [wrong-410: An array without dimensions arrived as another](wrong-410-arrays-without-dimensions.md)
- [promise-522: A weekday could not be returned](promise-522-a-weekday-could-not-be-returned.md)
- [wrong-521: `asdict` kept a record on Python 3.13](wrong-521-asdict-keeps-a-record-on-python-3-13.md)
- [promise-495: Ordinary use of a package or a module refused jobs](promise-495-ordinary-use-was-refused.md)
- [wrong-397: Other keys that keep their hash were not found](wrong-397-other-kept-hashes.md)
- [wrong-398: A subclass of a library class was built twice](wrong-398-recipes-of-the-library.md)
- [wrong-412: Changes to a package that nothing compared](wrong-412-constants-and-edits.md)
- [wrong-413: A returned view did not follow its graph](wrong-413-views-of-returned-graphs.md)
- [wrong-496: A sent module had another type](wrong-496-the-type-of-a-sent-module.md)
- [wrong-497: Some settings of packages stayed behind](wrong-497-settings-that-stayed-behind.md)
- [wrong-498: A sent index lost attributes, and a sent array its ownership](wrong-498-sent-indexes-and-arrays.md)
- [wrong-539: A partial's keywords came last](wrong-539-keywords-of-a-partial.md)
- [wrong-540: A large dict had one key twice in JSON](wrong-540-key-twice-in-json.md)
- [wrong-541: A save made a column of a class variable](wrong-541-saved-class-variable.md)
- [wrong-499: A slice that a loop keeps has no base](wrong-499-the-base-of-a-kept-array.md)
- [promise-414: A package's warnings in a split loop were lost](promise-414-warnings-of-split-loops.md)
- [promise-605: Stable ids were taken for hashes](promise-605-ids-were-taken-for-hashes.md)
- [promise-610: A Source could not return its own named tuple](promise-610-named-tuples-of-a-source.md)
- [wrong-606: Hashes of constants, and lazy ones, were copied](wrong-606-hashes-of-constants-and-lazy-ones.md)
- [wrong-607: Attributes with the names of caches vanished](wrong-607-attributes-named-like-caches.md)
- [wrong-720: A local dataclass's fields came back as their names](wrong-720-fields-came-back-as-their-names.md)
- [wrong-700: Arrow's arrays lost the memory that they shared](wrong-700-arrow-lost-the-memory-that-it-shared.md)
- [wrong-701: Arrays lost their layout, and sums their last bits](wrong-701-arrays-lost-their-layout.md)
- [wrong-702: A view that travels without its base has another](wrong-702-a-view-without-its-base.md)
- [promise-713: Objects that hash by an id were slow or refused](promise-713-objects-that-hash-by-id.md)
- [promise-714: Unread annotations refused jobs with packages](promise-714-annotations-beside-packages.md)
- [promise-715: Kept hashes of numbers were refused](promise-715-hashes-of-numbers.md)
- [wrong-710: Objects inside a package's value were changed](wrong-710-own-objects-in-package-values.md)
- [wrong-711: A query did not find the job's globals](wrong-711-globals-in-a-query.md)
- [wrong-712: Memoised hashes were copied](wrong-712-memoised-hashes.md)
- [promise-792: A job with pytz was refused once the client had used it](promise-792-lazy-set-taken-for-a-change.md)
- [promise-793: Jobs with an untouched package were refused at random](promise-793-set-order-taken-for-a-change.md)
- [promise-794: A query with datetime or inf was refused](promise-794-query-with-datetime-or-inf.md)
- [promise-795: Large globals were sent on a guess](promise-795-large-unused-globals.md)
- [promise-796: An empty slice of an Arrow column got the result refused](promise-796-empty-arrow-slice.md)
- [promise-797: A plain view of a mapped array could not be sent](promise-797-view-of-a-mapped-array.md)
- [wrong-790: An enum whose mix-in computes had another text](wrong-790-enum-text.md)
- [wrong-850: A package's object that keeps its hash was not found as a key](wrong-850-a-packages-key-kept-its-hash.md)
- [wrong-875: A returned local dataclass lost attributes](wrong-875-a-local-dataclass-lost-attributes.md)
- [wrong-852: A split loop got values whose pickles lose state](wrong-852-pieces-got-lossy-pickles.md)
- [wrong-853: Series that a split loop kept no longer shared their index](wrong-853-kept-series-lost-their-shared-index.md)
- [wrong-880: A NumPy string lost the NULs at its end](wrong-880-a-numpy-string-lost-its-last-nul.md)
- [wrong-881: A NumPy `longlong` became an `int64`](wrong-881-a-longlong-became-an-int64.md)
- [wrong-874: Slices of a mapped file no longer shared their memory](wrong-874-slices-of-a-mapped-file.md)
- [wrong-891: A field that `__getattr__` gives was missing in a large result](wrong-891-a-field-from-getattr-was-missing.md)
- [wrong-1000: A returned local function became a constant](wrong-1000-a-local-function-became-a-constant.md)
- [wrong-1280: A returned factory gave out the same numbers again](wrong-1280-a-returned-factory-started-again.md)
- [wrong-1004: Parameters and results lost what pickle leaves out](wrong-1004-values-lost-what-pickle-leaves-out.md)
- [wrong-1006: Returned records did not act as scanned ones](wrong-1006-returned-records-were-namespaces.md)
- [wrong-913: A memmap in a job is no longer mapped](wrong-913-what-a-mapped-file-loses.md)
- [wrong-1940: Polars's and DuckDB's values were changed on the way in](wrong-1940-frames-were-changed-on-the-way-in.md)
- [wrong-1941: DuckDB read amounts ten times off, and mixed snapshots](wrong-1941-duckdb-misread-a-table.md)
- [wrong-1900: A saved ranking is not sorted](wrong-1900-a-saved-ranking-is-not-sorted.md)
- [wrong-1944: `save` puts named fields into each other's columns](wrong-1944-save-swaps-named-fields.md)
- [wrong-1942: Returned functions and classes lost the job's state](wrong-1942-returned-functions-lost-the-jobs-state.md)
- [wrong-1943: Exceptions, JSON and packages' objects lost their parts](wrong-1943-results-lost-their-parts.md)
- [wrong-1944: `to_pandas` rounded NumPy's whole numbers, and dropped labels](wrong-1944-frames-of-results-rounded-ids.md)
- [wrong-1946: Log records were dropped or changed in silence](wrong-1946-log-records-were-dropped-or-changed.md)
- [wrong-2120: A job's JSON gave bytes as hex](wrong-2120-json-gave-bytes-as-hex.md)
- [wrong-2122: A returned `StringIO` became `[]`](wrong-2122-a-returned-buffer-was-empty.md)
- [wrong-2128: Frames lost an outer index, and nested nanoseconds](wrong-2128-frames-lost-labels-and-nanoseconds.md)
- [wrong-2290: A DuckDB join was stored with its columns shifted](wrong-2290-a-joins-columns-were-shifted.md)
- [wrong-2292: `to_pandas` of a frame dropped labels that are whole numbers](wrong-2292-a-frame-of-a-result-lost-its-labels.md)
- [wrong-2294: `to_pandas(columns=)` swapped named fields](wrong-2294-to-pandas-swapped-named-fields.md)
- [wrong-2295: Bools in DuckDB's lists and structs were stored changed](wrong-2295-nested-bools-of-duckdb-changed.md)

## Input was read on a guess

- wrong-18: [`--param` still gave words another type than the job's](wrong-18-more-words-of-another-type.md)
- wrong-18: [`--param` refused numbers beside JSON](wrong-18-numbers-beside-json.md)
- wrong-18: [`--param` matched nothing](wrong-18-parameters-of-a-guessed-type.md)
- wrong-18: [`--param` missed columns that the job reached indirectly](wrong-18-words-that-reach-a-column-indirectly.md)
- file-2: [Input that was left unread](file-2-input-left-unread.md)
- file-3: [Records taken for headers, and headers for records](file-3-records-taken-for-headers.md)
- file-4: [Files split at the wrong delimiter or line end](file-4-delimiters-and-line-ends.md)
- file-5: [`--type` switched off a column's checks](file-5-type-switched-off-checks.md)
- file-6: [Columns that went missing or split](file-6-columns-lost-or-split.md)
- file-7: [Rows of totals that were loaded](file-7-rows-of-totals.md)
- file-8: [Meanings that the loader assumed](file-8-assumed-meanings.md)
- file-10: [Repeated keys without a note](file-10-repeated-keys-unnoted.md)
- file-13: [Sound input that was refused](file-13-sound-input-refused.md)
- file-20: [Records taken for totals, and totals for records](file-20-totals-and-records.md)
- file-22: [JSON members that were merged, and folders that were not read](file-22-members-and-folders.md)
- file-23: [Repeated titles that loaded, and records taken for a second header](file-23-repeated-titles.md)
- file-24: [A first record taken for the header](file-24-a-first-record-taken-for-the-header.md)
- file-25: [Reports whose totals, remarks or second tables loaded](file-25-reports-whose-totals-loaded.md)
- loss-1300: [`--header-line` took the first record of a later file](loss-1300-one-header-line-for-all-files.md)
- file-1301: [Round payments were taken for totals](file-1301-round-payments-taken-for-totals.md)
- file-26: [Totals without a word, and ruled lines](file-26-totals-without-a-word.md)
- file-27: [A survey's questions loaded, and skipping dropped a record](file-27-second-headers-and-titles.md)
- file-28: [Prices, spans, versions and subtotals that were misread](file-28-values-that-changed-their-meaning.md)
- file-29: [A sorted Arrow table that was passed on got its frame's keys](file-29-sorted-tables-that-were-passed-on.md)
- [`--totals skip` left out a record whose id was 3](bug-a-third-record-was-taken-for-a-sum.md)
- [Lists such as `2,10` became fractions (file-65)](bug-lists-with-commas-became-numbers.md)
- [`Q1.11` and `Q11.1` became one column, and two leads that stay open (file-66)](bug-numbered-names-were-merged.md)
- [The totals of a rollup loaded if their gaps said `(null)`](bug-rollups-marked-null.md)
- [Skipping one file's units dropped another's first record](bug-skipping-units-dropped-another-files-record.md)
- [Rows of `Total` loaded if they were sorted among the records](bug-sorted-totals-with-a-word.md)
- [Parquet's checksums, Spark's calendar and an index that is only bounds](file-70-what-parquet-says-of-itself.md)
- [One type for a date](file-71-one-type-for-a-date.md)
- [Backslashes of Spark and MySQL](file-72-backslashes.md)
- [Spark's output was refused](file-74-sparks-output.md)
- [JSON whose values fit no one type](file-75-json-of-no-one-type.md)
- [file-200: Patterns left files out in silence](file-200-patterns-left-files-out.md)
- [file-201: Patterns took files that do not count, or took them twice](file-201-patterns-took-the-wrong-files.md)
- [file-202: Partition values got a guessed type, were dropped, or came from above the source](file-202-partition-values.md)
- [file-203: Parquet got the wrong key after `rename`, and intervals loaded as numbers](file-203-rename-and-intervals.md)
- [file-204: `(1.1)` became -1.1, and `1.10` became `1.1`](file-204-clauses-and-versions.md)
- [file-420: Five smaller changes on the way in](file-420-five-small-changes-on-the-way-in.md)
- [file-421: Two spellings of a number become one late in a long file](file-421-late-spellings-of-a-number.md)
- [file-422: A carriage return at the end of a row of a dump with quotes is dropped](file-422-a-carriage-return-in-a-dump-with-quotes.md)
- [file-450: Versions in folders' names became one float](file-450-partition-versions.md)
- [file-451: Joined dumps got wrong values](file-451-joined-dumps.md)
- [file-452: Two spellings still became one key](file-452-long-twin-keys.md)
- [file-453: A partition of an unfinished job loaded](file-453-partition-of-an-unfinished-job.md)
- [file-454: Typed amounts were refused](file-454-typed-amounts.md)
- [loss-203: Octal numbers and empty values on the command line](loss-203-octal-numbers-and-empty-values.md)
- [loss-331: A user's table was taken for a placeholder](loss-331-a-table-taken-for-a-placeholder.md)
- [promise-208: An option, an export and nested UUIDs were refused](promise-208-advice-that-led-nowhere.md)
- [wrong-226: `chunkwise.model` assumed what a model does not show](wrong-226-what-a-model-does-not-show.md)
- [file-455: Floats in folders' names became text](file-455-partition-floats.md)
- [file-542: `conversion_rate` was taken for a version](file-542-conversion-is-no-version.md)
- [file-543: A partition named `None` became missing](file-543-partition-named-none.md)
- [file-693: A partition whose recorded type was stale was refused](file-693-stale-pandas-types.md)
- [file-694: A backslash in a pattern was refused](file-694-backslashes-in-patterns.md)
- [file-771: A stale recorded type changed a partition's values](file-771-more-stale-pandas-types.md)
- [file-776: A pattern with `[[=a=]]` matched no file from Python](file-776-named-letters-in-patterns.md)
- [file-774: A partition that was cast in Arrow gets its earlier type](file-774-a-partition-cast-in-arrow.md)
- [loss-1012: Retention deleted records whose time was a mark for "none"](loss-1012-retention-deleted-marks-for-no-time.md)
- [loss-1013: A load into a new table dropped rows that shared a key](loss-1013-a-load-dropped-rows-of-one-key.md)
- [file-1014: A float32 in a folder's name, and two ambiguous names in Parquet](file-1014-float32-and-names-in-parquet.md)
- [promise-1481: A restore accepts a mistyped owner](promise-1481-a-mistyped-owner.md)
- [loss-1927: A load into a table that exists dropped its own rows](loss-1927-a-load-dropped-its-own-rows.md)
- [loss-1929: `set_retention("ts", 90)` kept 90 seconds](loss-1929-retention-without-a-unit.md)
- [wrong-1945: A total under another word doubled a sum, and `12.500` was a fraction](wrong-1945-totals-under-any-word.md)
- [wrong-2129: Three forms of text loaded wrongly, though their siblings stopped the load](wrong-2129-three-guesses-in-text.md)
- [hole-2130: A mistyped `--ignore` loaded the column](hole-2130-a-mistyped-ignore-loaded-the-column.md)

## What might be the last copy was removed, or went unchecked

- loss-1: [A failed save or load dropped its table, with others' writes](loss-1-a-failed-save-drops-others-writes.md)
- loss-4: [Backups that exited 0 and could not be restored](loss-4-backups-that-cannot-be-restored.md)
- loss-11: [Retention deleted records that it had never checked](loss-11-retention-deletes-what-it-never-checked.md)
- hang-9: [An unreadable manifest or intake file kept a node from joining](hang-9-unreadable-files-at-the-start.md)
- [A node started before its volume was mounted](bug-a-node-started-before-its-volume.md)
- [A volume's lost+found kept a node from starting](bug-lost-and-found-stopped-a-start.md)
- [A file error was taken for absence](bug-a-file-error-was-taken-for-absence.md)
- [A folder's own volume was unmounted unnoticed](bug-a-volume-in-the-folder-was-unmounted.md)
- [A lack of descriptors made the scrub give up sound replicas](bug-a-lack-of-descriptors-lost-replicas.md)
- [A read error that passed lost replicas for good](bug-a-passing-read-error-lost-replicas.md)
- [A start destroyed what it could not read](bug-a-start-destroyed-what-it-could-not-read.md)
- [A load's only files were deleted (loss-70), and one that came back was not read (hang-71)](loss-70-no-file-goes-while-a-range-lacks-it.md)
- [A range with no copy left](loss-72-a-range-with-no-copy-left.md)
- [A machine's first node removed files that its other nodes were writing](bug-a-node-removed-its-neighbour-s-files.md)
- [A backup built on archived pages](loss-backups-on-archived-pages.md)
- [loss-201: Backups built on a damaged page](loss-201-backups-built-on-a-damaged-page.md)
- [loss-202: `--keep` removed a table's last backup](loss-202-keep-removed-a-last-backup.md)
- [loss-204: A disk at another address deleted the last copy](loss-204-disk-at-another-address.md)
- [loss-205: A manifest was overwritten, and one bad bit lost every table](loss-205-manifest-overwritten.md)
- [loss-206: Giving up a range discarded older records unasked](loss-206-older-records-given-up.md)
- [loss-207: Writes were acknowledged as the holders returned empty](loss-207-write-to-a-lost-range.md)
- [loss-208: A rule that was set after a jump of the clock deleted fresh records](loss-208-rule-set-after-a-jump.md)
- [loss-307: A write is acknowledged before the loss of its range is noticed](loss-307-a-write-before-a-loss-is-noticed.md)
- [loss-334: A backup in a node's folder was removed](loss-334-a-backup-in-a-nodes-folder.md)
- [loss-340: A commit log that was put back was overwritten](loss-340-commit-log-put-back.md)
- [loss-431: Parts of a load on disks at other addresses](loss-431-parts-of-a-load-at-other-addresses.md)
- [loss-470: A load's parts were not sought while a holder was down](loss-470-parts-while-a-holder-is-down.md)
- [loss-620: A finished backup could be lost on an S3 server that ignores `If-Match`](loss-620-s3-server-that-ignores-conditions.md)
- [loss-690: In a folder without locks, a command that woke undid later backups](loss-690-a-folder-without-locks.md)
- [loss-691: A removal on a full volume took the pages of a backup that then succeeded](loss-691-room-made-from-a-live-backup.md)
- [loss-770: A command that woke undid backups of 0.4](loss-770-woken-beside-0-4.md)
- [hang-830: A volume that the first backup of 0.4 filled cannot be cleared](hang-830-a-volume-that-0-4-filled.md)
- [A range stayed down, though each holder had all its records](hang-a-replica-that-a-newer-one-overlaps.md)
- [loss-1925: A backup at a tag lacked tables and said `all`, and 0.5 erased its tag](loss-1925-what-a-tags-backup-lacked.md)
- [loss-1924: A backup built on a rotten page, and `--keep` removed the last whole one](loss-1924-a-backup-built-on-a-rotten-page.md)
- [loss-1920: Giving up a range brought deleted records back, and took later writes](loss-1920-giving-up-brought-records-back.md)
- [loss-1921: The runbook for lost ranges undid newer writes and deletes](loss-1921-the-runbook-undid-newer-writes.md)
- [loss-2180: An update of a record whose copies are all destroyed is acknowledged, and lost](loss-2180-an-update-of-a-destroyed-record.md)
- [loss-2250: Giving up kept a delete that a lost load had undone](loss-2250-an-outdated-delete-was-kept.md)
- [loss-2251: `refill` left out records by a retention rule that had ended](loss-2251-refill-went-by-a-rule-that-had-ended.md)
- [loss-2255: Giving up did not read damaged replicas until an upgrade was finished](loss-2255-remains-were-not-read-during-an-upgrade.md)
- [wrong-2252: `refill` undid a write whose record had since expired](wrong-2252-refill-undid-a-write-that-had-expired.md)
- [promise-2253: `refill` did a part, and said nothing of the rest](promise-2253-refill-did-a-part-in-silence.md)
- [promise-2142: One unreadable sector stopped every later backup](promise-2142-an-unreadable-file-stopped-all-backups.md)

## Nodes were counted in place of machines

- loss-8: [Three copies in one rack](loss-8-three-copies-in-one-rack.md)
- [`can-stop` let a machine go while the log was gaining members](bug-can-stop-while-the-log-grows.md)
- [hang-208: Maintenance let the log be stopped, and a drain stripped a node in maintenance](hang-208-maintenance-stopped-the-log.md)
- [loss-209: One machine that was put back served a second history](loss-209-one-machine-put-back.md)
- [loss-210: Several copies lay on one machine](loss-210-copies-on-one-machine.md)
- [loss-211: All copies of an audit event lay on one machine](loss-211-audit-copies-on-one-machine.md)
- [loss-350: A job's copy could lie on its own machine](loss-350-a-jobs-copy-on-its-own-machine.md)
- [promise-200: The log and `status` counted members, not machines](promise-200-machines-in-the-quorum.md)
- [loss-481: A job's copy stayed on its own machine](loss-481-copy-on-the-jobs-own-machine.md)
- [loss-471: The log went on with one machine empty and another put back](loss-471-an-empty-machine-and-an-old-one.md)
- [loss-472: One machine under three names started a second history](loss-472-one-machine-under-three-names.md)
- [promise-473: One machine could stop the log while its members changed](promise-473-a-machine-with-two-of-four-seats.md)
- [hang-565: A drain left the log's majority to nodes in maintenance](hang-565-a-drain-left-the-log-to-nodes-in-maintenance.md)
- [loss-630: The log still lost a write beside an emptied machine](loss-630-an-empty-machine-counted-as-one-loss.md)
- [hang-640: A copy under way landed on a range's second node in maintenance](hang-640-copy-under-way-lands-in-maintenance.md)
- [hang-641: A table made during drains rested on two nodes in maintenance](hang-641-new-table-rests-on-maintenance.md)
- [hang-865: A drain passed for a repair, and gave majorities to nodes in maintenance](hang-865-a-drain-passed-for-a-repair.md)
- [loss-1010: A machine's own nodes counted as a second witness](loss-1010-a-machines-own-nodes-as-witnesses.md)
- [loss-1180: Containers of one host counted as separate machines](loss-1180-containers-counted-as-machines.md)

## A check did not know of a newer kind of change

- loss-12: [A restore or a replacement ignored writes made meanwhile](loss-12-restore-and-replace-overwrite-writes.md)
- promise-2: [A save after an empty result dropped the table's rights](promise-2-a-save-after-an-empty-result-drops-rights.md)
- [A backup left out a table that was in its snapshot](bug-a-backup-omits-a-dropped-table.md)
- [A read through a lagging node missed a new column](bug-a-lagging-node-misses-a-column.md)
- [A save over an empty result changed snapshots that had been read](bug-a-save-changes-snapshots-that-were-read.md)
- [One scan's records had different columns](bug-a-scan-changes-its-columns.md)
- [A copy could be compacted with an expiry by a column that it lacked](bug-an-expiry-by-a-column-that-a-copy-lacked.md)
- [A dropped table failed a backup, and a table of very many pages could not be restored](bug-backups-failed-on-drops-and-many-pages.md)
- [A lagging replica expired records that retention had spared](bug-lagging-replica-expired-unchecked-records.md)
- [`save(mode="replace")` destroyed a load without a refusal](bug-replace-destroys-a-load.md)
- [loss-71: a back-fill undid deletes and writes](loss-71-a-backfill-undid-changes.md)
- [Giving up a range hid a delete from a back-fill](loss-71-giving-up-a-range-hid-a-delete.md)
- [loss-200: Backups that no restore took](loss-200-backups-that-no-restore-took.md)
- [loss-212: A save of updates undid a newer value](loss-212-an-update-undid-a-newer-value.md)
- [loss-306: A node of 0.4 that had read a stream could not be upgraded](loss-306-a-node-with-a-stream-could-not-be-upgraded.md)
- [promise-206: Changes to wide tables were refused for their size](promise-206-wide-tables-refused-their-own-pages.md)
- [promise-207: An old tag refused saves and kept expired records](promise-207-old-tags.md)
- [promise-335: A restore left out the right on all tables](promise-335-a-restore-left-out-the-right-on-all-tables.md)
- [promise-432: A save of updates at an old tag expired](promise-432-a-save-of-updates-at-a-tag.md)
- [promise-566: An empty result's table took no result after a backup of 0.4 was restored](promise-566-an-old-backups-placeholder.md)
- [promise-582: A purge failed a save that was to replace its table](promise-582-a-purge-failed-a-replacing-save.md)
- [hole-569: Restored tables escaped their maker's quota](hole-569-restored-tables-escaped-their-makers-quota.md)
- [promise-400: An append at an old tag is refused though only other keys have changed](promise-400-append-at-an-old-tag.md)
- [promise-584: A tag took the lease from a reader at its number](promise-584-a-tag-took-a-readers-lease.md)
- [hang-621: A parked chunk of several tables held up the purges of sound tables](hang-621-parked-chunk-of-several-tables.md)
- [hang-681: The log placed ranges on nodes in maintenance](hang-681-the-log-places-ranges-on-nodes-in-maintenance.md)
- [promise-734: A late reader of a removed tag lost it](promise-734-a-late-reader-lost-a-removed-tag.md)
- [promise-735: A save just after a tag was refused](promise-735-a-save-just-after-a-tag.md)
- [promise-810: A stranger's tag took the place of a lease](promise-810-a-strangers-tag.md)
- [promise-811: An append at a young tag was refused, where one at an old tag was made](promise-811-an-append-at-a-young-tag.md)
- [promise-2123: A `Table` refused a column that another client had added](promise-2123-a-column-that-another-client-added.md)
- [loss-2127: An old `Table` loaded text files into a new table with another key](loss-2127-an-old-table-loaded-files-under-another-key.md)

## A stream went on without being sure

- [A running stream missed that its topic was replaced](loss-replaced-topic.md)
- [A stream went on at its offsets in another log](loss-offsets-of-another-log.md)
- [hang-207: A slow link or a stale broker stopped a stream](hang-207-slow-link-and-stale-broker.md)
- [hang-461: A gap needed Kafka's controller](hang-461-gap-needed-the-controller.md)
- [hang-462: An accepted stream never started](hang-462-accepted-stream-never-started.md)
- [loss-215: `stream change` returned before it held](loss-215-stream-change-returned-before-it-held.md)
- [loss-216: A topic that was made anew passed for the old](loss-216-new-topic-passed-for-the-old.md)
- [loss-217: A stream that was behind missed deletes](loss-217-stream-behind-missed-deletes.md)
- [loss-218: A restored stream's offsets were behind its records, or never existed](loss-218-restored-stream-offsets.md)
- [loss-219: New rejects replaced old ones, and a padded tombstone deleted another record](loss-219-rejects-replaced-and-padded-tombstones.md)
- [loss-220: A partition out of reach showed lag 0, and the alert missed an outage](loss-220-unreachable-partition-showed-no-lag.md)
- [loss-460: A stream at offset 0 missed deletes](loss-460-deletes-missed-from-offset-zero.md)
- [hang-463: A skip accepted gaps only for a while](hang-463-a-skip-ran-out.md)
- [loss-361: Compaction's gaps passed for those of transactions](loss-361-gaps-among-transactions.md)
- [loss-362: A new topic that has expired as far as the old one](loss-362-a-new-topic-that-has-expired-as-far.md)
- [loss-474: A partition that no reader had seen could miss deletes](loss-474-a-partition-that-no-reader-had-seen.md)
- [hang-478: Beside a stopped partition, another never passed a long aborted transaction](hang-478-a-stop-beside-an-aborted-transaction.md)
- [loss-477: A restored stream missed deletes in a partition that had been empty](loss-477-a-restored-stream-at-offset-zero.md)
- [promise-568: A restored stream was refused its own table of rejects](promise-568-a-restored-stream-was-refused-its-rejects.md)
- [hang-632: A stream with transactions and many partitions never caught up](hang-632-a-stream-with-transactions-fell-behind.md)
- [hang-633: A first reading stopped if its log started above offset 0](hang-633-a-first-reading-above-offset-zero.md)
- [loss-631: A stream of 0.4 passed a tombstone that went during the upgrade](loss-631-an-upgraded-stream-passed-a-gap.md)
- [hang-645: A long topic could not be read again with its own table of rejects](hang-645-old-rejects-far-apart.md)
- [promise-646: A stream was refused its own rejects once one was compacted away](promise-646-compacted-reject.md)
- [hang-773: A partition stopped as a new topic with no outage](hang-773-stopped-with-no-outage.md)
- [hang-775: An outage of two minutes stopped every idle, emptied partition](hang-775-idle-partitions-after-an-outage.md)
- [loss-1141: A restored table is read into from past its offsets](loss-1141-earliest-into-a-restored-table.md)
- [loss-1011: A stream missed deletes in gaps that it judged on trust](loss-1011-gaps-judged-on-trust.md)
- [loss-1926: A stream skipped records after a tag was restored, and stopped checking topic ids](loss-1926-checks-that-a-stream-left-out.md)
- [loss-1930: Tombstones with framed keys deleted nothing](loss-1930-tombstones-with-framed-keys.md)
- [loss-2287: A stream that is added again forgets that Kafka's keys are not the table's](loss-2287-a-new-stream-forgets-kafkas-keys.md)

## A job's copies did not learn what became of it

- [hang-440: After a restart, a drain waited for a copy of another node's result](hang-440-a-drain-waited-for-a-copy.md)
- [loss-221: A stale copy replaced a finished result](loss-221-stale-copies-of-jobs.md)
- [loss-222: Orderly restarts lost results and failed queued jobs](loss-222-restarts-lost-results.md)
- [loss-441: Results that were taken over crowded out copies](loss-441-taken-over-results-crowd-out-copies.md)
- [loss-483: Any purge or restart cost the results of a dropped table](loss-483-results-of-a-dropped-table.md)
- [promise-480: A large result that had been picked up was lost with its node](promise-480-large-result-not-run-again.md)
- [hang-650: A job was passed between two full disks](hang-650-between-two-full-disks.md)
- [hang-655: A drain waited for a result that was picked up while its node was stopped](hang-655-drain-after-a-missed-pick-up.md)
- [promise-922: A submitted job has no copy while its backup node is paused (open)](promise-922-a-job-without-a-copy.md)

## A refusal was given for what may have been done

- file-14: [An interrupted load or restore left its tables](file-14-a-killed-load-leaves-its-table.md)
- [A save that was made could report that nothing was saved](a-retried-save-with-another-body.md)
- [`cancel` said that a retried save "had ended: queued"](bug-cancel-said-that-a-save-had-ended.md)
- [A cancelled save had been made](bug-a-cancelled-save-had-been-made.md)
- [A restore that was killed at its end left tables without their users](bug-a-killed-restore-leaves-no-users.md)
- [A retention rule that was refused was set all the same](bug-a-refused-retention-rule-deletes.md)
- [A client was told of a loss that never was](promise-70-a-stamp-that-only-the-voter-had.md)
- [promise-201: A change that was made ended in a refusal, in the clients](promise-201-a-change-that-was-made-ends-in-a-refusal.md)
- [promise-201: A copy of a refused change was made](promise-201-a-copy-of-a-refused-change.md)
- [promise-202: A live job was said to be gone](promise-202-a-live-job-was-said-to-be-gone.md)
- [promise-203: A cancel did not reach the job](promise-203-cancels-that-did-not-reach-the-job.md)
- [promise-300: After a purge, a save that was made was "no such job"](promise-300-a-purge-hid-a-save.md)
- [promise-332: A refused restore left its users](promise-332-a-refused-restore-left-its-users.md)
- [wrong-213: A reply that was cut in its head counted as whole](wrong-213-a-reply-cut-in-its-head.md)
- [promise-330: A copy of a change that got `Unavailable` could still be made](promise-330-a-copy-after-unavailable.md)
- [promise-731: A copy of a save that had been stopped was made](promise-731-a-copy-of-a-stopped-save.md)
- [promise-814: A cancelled save was run again by its client, and made](promise-814-a-cancelled-save-was-retried.md)
- [promise-823: A cancelled save was made after its node had stopped](promise-823-a-cancelled-save-whose-node-stopped.md)
- [wrong-2121: A token function's error hid a change that was made](wrong-2121-a-token-function-hid-a-change.md)

## A right or a purge was checked in too few places

- hole-1: [Rights were checked only when a request began](hole-1-rights-checked-only-at-the-start.md)
- hole-2: [`commit` and `abandon` ignored the load's table](hole-2-commit-ignores-the-loads-table.md)
- hole-3: [A job could be hidden from the audit, or shown to another user](hole-3-audit-matches-text.md)
- hole-6: [A leaked secret or token could not be replaced](hole-6-the-secret-could-not-be-replaced.md)
- hole-30: [A token that was being revoked made a new one](hole-30-a-revoked-token-made-a-new-one.md)
- [A node served a table before its missed purge](promise-a-missed-purge.md)
- [A purge left keys in the log of a node that had lost its vote](promise-keys-in-a-former-members-log.md)
- [The audit did not name a second table that was refused](bug-a-refused-second-table-was-not-audited.md)
- [A write committed with a revoked token](bug-a-write-committed-with-a-revoked-token.md)
- [A worker outlived its user's right](bug-a-worker-outlived-its-users-right.md)
- [hole-200: A save that was taken over outlived its right to read](hole-200-a-save-that-moved-kept-its-right.md)
- [hole-201: A removed administrator got the result that they waited for](hole-201-a-waiting-request-kept-its-token.md)
- [hole-204: An erased value stayed in the audit record](hole-204-a-value-in-the-audit-record.md)
- [hole-204: Keys that a purge left on disk](hole-204-keys-that-a-purge-left-on-disk.md)
- [hole-205: A node that missed a purge handed out a kept result](hole-205-a-result-that-missed-a-purge.md)
- [hole-205: A woken node stored erased keys again](hole-205-a-woken-node-stored-erased-keys.md)
- [hole-360: A stop's reason named the brokers to any reader of the table](hole-360-stop-named-the-brokers.md)
- [hole-371: A request that waited handed out data after its right or token was gone](hole-371-a-waiting-read-outlived-its-right.md)
- [hole-381: A result of a table that was purged and dropped](hole-381-a-result-of-a-purged-and-dropped-table.md)
- [hole-380: A node that missed a purge and its table's drop never purged](hole-380-purge-and-drop-both-missed.md)
- [hole-486: Presplits, pages and abandons outlived their user's right](hole-486-steps-of-a-load-without-the-right.md)
- [hole-487: A late write left its keys in the log after a purge](hole-487-late-keys-in-the-log.md)
- [hole-580: A new member of the log wrote erased keys to its disk](hole-580-erased-keys-in-a-new-members-log.md)
- [hole-581: A later purge hid one that a node had missed](hole-581-a-later-purge-hid-a-missed-one.md)
- [hole-583: A failed save or load kept erased records past a purge](hole-583-a-failed-save-kept-erased-records.md)
- [hole-695: Backups after a purge kept the erased records](hole-695-purged-records-in-later-backups.md)
- [loss-683: A drop took kept results that a purge had spared](loss-683-a-drop-takes-results-that-a-purge-spared.md)
- [hole-733: A repeat of a write put erased records back on the disks](hole-733-a-repeat-stored-erased-records.md)
- [hole-772: Purged records stayed in later backups in two more ways](hole-772-purges-that-a-backup-missed.md)
- [hole-812: A repeat that a purge overtook inside a node stayed on all disks](hole-812-a-repeat-overtaken-by-a-purge.md)
- [hole-820: A late repeat lay on the disks for seconds after a purge had returned](hole-820-a-late-repeat-lay-on-purged-disks.md)
- [hole-821: The log kept an erased key of a late chunk that also had new writes](hole-821-the-log-kept-a-mixed-chunks-keys.md)
- [hole-822: A repair copied erased records from a node that had not purged yet](hole-822-a-repair-copied-erased-records.md)
- [hole-824: A repair copied erased records if no purged copy could be had](hole-824-a-last-copy-that-is-not-purged.md)
- [hole-869: A late repeat's key reached the log among new writes](hole-869-a-repeats-key-among-new-writes.md)
- [hole-867: Nodes that were slow to answer hid a missed purge](hole-867-slow-nodes-hid-a-missed-purge.md)
- [hole-866: A half-written segment outlived a purge](hole-866-a-half-written-segment-outlived-a-purge.md)
- [hang-868: A damaged part of an open load held up all purges on its node](hang-868-a-damaged-part-held-up-all-purges.md)
- [Light writes kept a stray copy of erased records in an intake file](hole-a-stray-copy-in-an-open-intake-file.md)
- [hole-901: A stream's stale reader stored purged records again](hole-901-a-stale-stream-reader-stored-purged-records.md)
- [hole-1020: Rejects went to the table of a user with no rights](hole-1020-rejects-in-an-outsiders-table.md)
- [hole-1021: Members that a stream ignored were stored after all](hole-1021-ignored-members-were-stored.md)
- [hole-1022: A stream's password outlived it in the commit log's file](hole-1022-a-password-outlived-its-stream.md)
- [hole-1023: A token outlives the one that made it](hole-1023-a-token-outlives-the-one-that-made-it.md)
- [hole-1024: A scan of a whole table leaves no audit event](hole-1024-scans-are-not-audited.md)
- [hole-1140: A reject that was deleted and purged was written again](hole-1140-an-erased-reject-came-back.md)
- [wrong-1181: A node served while it had files that had missed a purge](wrong-1181-files-that-missed-a-purge.md)
- [hole-1965: a purge left erased keys outside the records, and did not say so](hole-1965-erased-keys-outside-the-records.md)
- [hole-1960: A restore gave revoked rights back](hole-1960-a-restore-gave-rights-back.md)
- [hole-1961: An address gave an account, and any stranger was a user](hole-1961-an-address-gave-an-account.md)
- [hole-1962: A token or a group outlived its revocation](hole-1962-a-token-outlived-its-revocation.md)
- [hole-1963: A node that missed a rotation took the ended token](hole-1963-an-ended-secret-still-worked.md)
- [hole-1964: A kept result outlived the right to its table](hole-1964-a-result-outlived-the-right.md)
- [promise-1966: Valid users were denied](promise-1966-valid-users-were-denied.md)
- [hole-2280: Purging a namesake emptied the audit's parameters](hole-2280-a-namesake-emptied-the-audit.md)
- [hole-2284: A node that missed a purge keeps its audit if the table is dropped](hole-2284-a-missed-purge-of-a-dropped-table.md)
- [hole-2281: A token outlived a sign-on token that had made room](hole-2281-a-sign-on-that-made-room.md)
- [hole-2282: Any user reopened a group that had been closed](hole-2282-a-user-reopened-a-group.md)
- [promise-2283: A restore ended live tokens, and barred names in silence](promise-2283-a-restore-ended-live-tokens.md)
- [hole-2285: A table that was restored under another name took that name's rights](hole-2285-rights-stayed-with-a-name.md)
- [hole-2286: During an upgrade, three changes of users did other than they said](hole-2286-changes-of-users-during-an-upgrade.md)

## Something had no bound, or one that all users shared

- hole-5: [One user could take every table or every load](hole-5-one-user-takes-every-table-or-load.md)
- hole-30: [Deletes could fill a small disk](hole-30-deletes-past-the-share.md)
- hang-1720: [A late look let jobs take a node past its budget](hang-1720-a-late-look-let-jobs-pass-the-budget.md)
- hang-1: [Refused saves blocked every load](hang-1-refused-saves-block-every-load.md)
- hang-4: [Long bodies hung the analysis, or overflowed a decoder](hang-4-long-bodies.md)
- hang-6: [A load of many parts froze every node, or used up its mappings](hang-6-loads-of-many-parts.md)
- hang-8: [Bursts of large reads, writes and results passed the memory budget](hang-8-bursts-of-large-requests.md)
- hang-8: [Sparse writes and finished jobs took memory that was not counted](hang-8-memory-that-was-not-counted.md)
- hang-8: [Merges passed the node's memory budget](hang-8-merges-that-passed-the-budget.md)
- hang-10: [Bursts of large messages hold the event loop](hang-10-stalls-under-bursts.md)
- hang-10: [The turns that were still long](hang-10-the-largest-presplit.md)
- hang-12: [Small changes to a large set copied it each time](hang-12-small-changes-to-a-large-set.md)
- [Presplits through several nodes passed their limit together](hang-10-presplits-at-once.md)
- [An overloaded cluster refuses a function's lookups with its scans](promise-72-lookups-under-overload.md)
- [A small operand copied a large set](bug-a-small-operand-copied-a-large-set.md)
- [A lack of descriptors hung jobs for good](bug-a-lack-of-descriptors-hung-jobs.md)
- [A user's share of the disk refused deletes, and retries of committed batches](bug-a-limit-refused-a-committed-batch.md)
- [Two faults in the fixes to hole-5 and loss-15](bug-faults-of-the-disk-share-and-the-clock.md)
- [Huge exceptions passed the node's budget, and saving a lone surrogate gave `Internal`](bug-huge-exceptions-and-lone-surrogates.md)
- [Repairs queued behind merges](bug-repairs-queued-behind-merges.md)
- [Stalled scans held up their own user's other clients](bug-stalled-scans-held-up-their-own-user.md)
- [Tuples with very many parts were refused](bug-wide-tuples-were-refused.md)
- [A loop over many columns got `Internal`](hang-70-a-field-by-name-in-a-picking-loop.md)
- [A get copied all of a leaf's text](bug-a-get-copied-all-of-a-leafs-text.md)
- [hang-201: Versions of a large record stopped a node](hang-201-versions-of-a-large-record.md)
- [hang-202: Updates stopped reads and passed the memory budget](hang-202-updates-stop-reads.md)
- [hang-205: A backup of a table that was made anew swelled its node](hang-205-a-backup-over-many-old-layers.md)
- [hang-205: Abandoned loads swelled every member of the log](hang-205-abandoned-loads-swelled-the-log.md)
- [hang-205: Copies of finished jobs filled the backup node](hang-205-copies-of-finished-jobs.md)
- [hang-205: Reading the audit record passed `node_memory_bytes`](hang-205-reading-the-audit-passed-node-memory.md)
- [hang-205: Streams passed `node_memory_bytes`](hang-205-streams-passed-node-memory.md)
- [hang-206: One kept result starved other jobs](hang-206-a-kept-result-starved-jobs.md)
- [hang-210: The client ran out of memory or arguments](hang-210-the-client-ran-out.md)
- [hang-301: A delete by prefix starved beside writes](hang-301-a-delete-by-prefix-starved.md)
- [hang-302: Small writes during a maintenance swelled the log's members](hang-302-small-writes-in-a-maintenance.md)
- [hang-303: Loads during a maintenance filled the disks](hang-303-loads-in-a-maintenance.md)
- [hang-342: A short round beside a flood ran on one node](hang-342-short-round-beside-a-flood.md)
- [hang-343: Jobs of a burst that fits their timeout are refused](hang-343-burst-refused.md)
- [hole-202: One user could wipe the audit record, and events were missing from it](hole-202-one-user-wiped-the-audit-record.md)
- [hole-203: A user with no rights stopped others' purges, saves and tables](hole-203-a-stranger-filled-shared-bounds.md)
- [hole-203: One user took all room for large jobs, and for results](hole-203-room-for-jobs-and-results.md)
- [hole-370: One user's presplits could take all the room for ranges](hole-370-one-user-took-all-room-for-ranges.md)
- [hole-372: Any user's long job keeps the old versions of all tables](hole-372-a-strangers-job-keeps-old-versions.md)
- [promise-304: A long maintenance stopped retention](promise-304-expiries-in-a-maintenance.md)
- [loss-484: Mending a full audit record pushed out its newest events](loss-484-mending-pushed-out-new-audit-events.md)
- [hang-14: A job got page files by chance, and can pass its limit for a moment (partly open)](hang-14-page-files-by-chance.md)
- [hang-479: The upgrade stopped streams that had run](hang-479-the-upgrade-stopped-streams.md)
- [hang-526: A node unmapped thousands of files in one turn](hang-526-thousands-of-files-unmapped-in-one-turn.md)
- [hang-545: A job at its memory limit crashed](hang-545-crash-at-the-memory-limit.md)
- [hang-546: A slice of a hot group ended the job](hang-546-slice-of-a-hot-group.md)
- [hang-550: A user's empty wide tables kept every node from starting](hang-550-empty-wide-tables.md)
- [hole-552: A user's waiting requests kept all the memory for requests](hole-552-waiting-requests-kept-memory.md)
- [hole-553: A user who filled the connections pushed out others' new ones](hole-553-greedy-user-evicted-new-connections.md)
- [hole-554: A user could push their job on a chosen table out of the audit record](hole-554-audit-accounts-crowded.md)
- [hole-555: A user's share of the disks was not checked through a node that lacked the table](hole-555-disk-share-through-another-node.md)
- [hang-551: An open load took the log's members far past `node_memory_bytes`](hang-551-open-loads-swelled-the-log.md)
- [hang-556: A user's repeated large changes swelled the log's history](hang-556-large-changes-swelled-the-history.md)
- [hang-661: A small node waited for a trim that a larger leader never made](hang-661-small-node-never-trims.md)
- [hang-662: A waiting change hurried no flush](hang-662-waiting-change-hurried-no-flush.md)
- [hang-663: A killed load makes its own rerun fail](hang-663-rerun-of-killed-load.md)
- [hang-670: Small nodes refused loads and tables that they can hold](hang-670-small-nodes-refused-what-fits.md)
- [hang-671: A load's leftover parts stopped its user's writes and deletes](hang-671-staged-parts-stopped-plain-writes.md)
- [hang-672: Administrators' changes, grants and tags could swell the log's history](hang-672-changes-that-nothing-paced.md)
- [hang-673: A hundred small loads ended a node's maintenance](hang-673-small-loads-ended-a-maintenance.md)
- [hang-676: Large pages beside many staged parts pass the smallest nodes' memory](hang-676-large-pages-beside-staged-parts.md)
- [hole-675: Tables from a backup of 0.4 counted for nobody](hole-675-tables-from-older-backups.md)
- [hang-677: Presplits with long keys that fill their room pass the nodes' memory](hang-677-presplits-that-fill-their-room.md)
- [hole-742: An audit event that was longer than its table's share was dropped whole](hole-742-a-long-audit-event-was-dropped-whole.md)
- [hang-800: Pages that waited for room held up writes and live loads](hang-800-waiting-pages-held-up-others.md)
- [hang-801: A load that could never fit ended another user's paused one](hang-801-a-load-ended-a-colleagues.md)
- [hang-802: A small paused load was abandoned for nothing](hang-802-a-small-load-was-ended-for-nothing.md)
- [hang-803: A killed load refused new tables](hang-803-a-killed-load-refused-new-tables.md)
- [hang-804: A paused load can be abandoned in vain](hang-804-a-paused-load-is-abandoned-in-vain.md)
- [hang-831: Scattered indexes into a table that does not fit take a pass each](hang-831-scattered-indexes-beyond-memory.md)
- [hang-860: The busiest windows of a table were dropped](hang-860-the-busiest-windows-were-dropped.md)
- [hang-861: Each inner loop over a short second table took a pass](hang-861-a-pass-for-each-inner-loop.md)
- [hang-862: Each short slice took a pass](hang-862-a-pass-for-each-short-slice.md)
- [hang-863: A harmless `__len__` keeps every loop from splitting](hang-863-a-harmless-len-stops-all-splitting.md)
- [promise-832: Records that were kept for indexes are not given back](promise-832-kept-records-are-not-given-back.md)
- [hole-834: Many pages at once take a node far past its memory](hole-834-many-pages-at-once.md)
- [hang-835: A very large killed load keeps out new columns](hang-835-a-large-killed-load-refuses-columns.md)
- [promise-851: A sent column brought its neighbours, and the job was refused](promise-851-a-column-brought-its-neighbours.md)
- [hang-876: Reads at a colleague's tag kept the old versions of other tables](hang-876-reads-at-a-tag-kept-other-tables.md)
- [promise-882: Overlapping views brought their whole base, and the job was refused](promise-882-overlapping-views-brought-their-base.md)
- [hang-886: A sweep over a short second table ran in the driver](hang-886-a-sweep-over-a-short-table-ran-in-the-driver.md)
- [promise-887: A few short slices built the whole table](promise-887-a-few-slices-built-the-table.md)
- [promise-888: A field's default kept a large result from streaming](promise-888-a-default-kept-a-result-from-streaming.md)
- [promise-892: A parameter of many objects exhausts the job's memory](promise-892-parameters-of-many-objects.md)
- [hang-870: Merges and catalogs of ten thousand ranges held the event loop](hang-870-merges-and-catalogs-held-the-loop.md)
- [hang-890: Each loop over a new copy of a short table took a pass](hang-890-a-pass-for-each-copy-of-a-short-table.md)
- [hang-889: Lookups in each new copy of a table take many passes](hang-889-lookups-in-a-copy-take-many-passes.md)
- [promise-884: Overlapping views that lie far apart bring the room between them (partly open)](promise-884-views-that-lie-far-apart.md)
- [hang-917: Each sweep by short slices fetched every window again](hang-917-each-sweep-by-slices-fetched-all-again.md)
- [hang-918: Searches in a second table of thousands of records take a pass each](hang-918-searches-in-a-second-table-take-a-pass-each.md)
- [hang-1201: A job got no page files if a sample of its memory picked the driver](hang-1201-a-sample-chose-who-got-page-files.md)
- hole-2125: [A page of JSON passed the node's memory](hole-2125-a-json-page-passed-the-nodes-memory.md)
- [hang-2140: A restore that did not fit stopped all writes for half an hour](hang-2140-a-failed-restore-kept-the-disks-full.md)
- [hang-2143: A restore of thousands of tables toppled the log's leader](hang-2143-a-large-draft-toppled-the-leader.md)
- [hang-1947: The client spun on SciPy's arrays, and was quadratic in closures](hang-1947-the-client-spun-or-was-quadratic.md)
- [hang-2124: A load of many text files was quadratic, and kept a sample of each](hang-2124-many-text-files-were-quadratic.md)
- [promise-2126: An export took 1.4 GB if records shared a long text](promise-2126-an-export-expanded-a-whole-page.md)
- [hang-1912: Planning had no end](hang-1912-planning-had-no-end.md)

## A message named the wrong cause

- loss-13: [Messages advised accepting a loss during a plain cut](loss-13-advice-to-accept-a-loss.md)
- hang-15: [A job that could not fit ended with a bare timeout](hang-15-jobs-that-cannot-fit.md)
- promise-1: [Dead nodes were shown as up](promise-1-dead-nodes-shown-as-up.md)
- promise-3: [Some results raised a bare `TypeError`](promise-3-results-raise-bare-errors.md)
- promise-6: [Receipts of small tables say `parallel` too readily](promise-6-receipts-of-small-tables.md)
- promise-6: [Errors named the wrong timeout, or the wrong cause](promise-6-timeouts-name-the-wrong-cause.md)
- [A node that could not open its data said that its cluster was not serving](promise-62-status-through-a-waiting-node.md)
- [A former member was blamed for an outage](bug-a-former-member-was-blamed.md)
- [A job on a lost chunk was told to wait longer](bug-head-never-gives-up.md)
- [With every disk lost, nothing said how to start again](bug-no-way-on-when-every-disk-is-lost.md)
- [promise-873: A job whose disk had no room for its page file was told only of the memory limit](promise-873-a-short-page-file-was-not-named.md)
- [wrong-1810: Some calls with wrong arguments raise another message](wrong-1810-messages-of-calls-with-wrong-arguments.md)

## Slow was taken for dead, or a wait had no end

- [hang-1031, hang-1032: A lost zone, or one slow node, stopped all writes](hang-1031-a-minority-stopped-all-writes.md)
- [hang-1480: Clients return to a slow node every five seconds](hang-1480-clients-return-to-a-slow-node.md)
- [hang-1482: Nothing is balanced while a zone is silent](hang-1482-no-balance-while-a-zone-is-silent.md)
- [hang-1033: A leader on a slow link kept its post](hang-1033-a-leader-on-a-slow-link.md)
- [hang-1620: A slow cell holds writes up for over 2 s (open)](hang-1620-a-slow-cell-swamped-itself.md)
- [hang-1722: A lone job was put off until its timeout](hang-1722-a-lone-job-was-put-off-for-ever.md)
- [hang-1723: Writes wait at the nodes of a zone that returns (open)](hang-1723-writes-wait-at-a-zone-that-returns.md)
- [hang-1782: Gets wait while a former leader is on a slow link (open)](hang-1782-gets-wait-beside-a-slow-link.md)
- [hang-1621: A new leader doubted every node that had many replicas](hang-1621-a-new-leader-doubted-every-node.md)
- [hang-1622: A new copy fetched from the holder of every chunk](hang-1622-a-new-copy-fetched-every-chunk.md)
- [hang-1034: Cutting some of the leader's connections stalled writes for 6 s](hang-1034-stuck-connections.md)
- [hang-1240: One slow follower or two slow relays held up all writes](hang-1240-a-follower-on-a-slow-link.md)
- [hang-1502: Two members of an enum as constant keys crashed the driver](hang-1502-members-of-an-enum-as-keys.md)
- [hang-1461: A deep tree of rule objects takes half a minute to plan](hang-1461-a-deep-tree-of-rules-plans-slowly.md)
- [hang-1460: A purge waited for ever for an intake file, after a restart](hang-1460-a-forgotten-commit-held-up-a-purge.md)
- [hang-1035: A node that reached only the leader got more ranges](hang-1035-a-node-that-reached-only-the-leader.md)
- [hang-1036: Jobs timed out while Python was patched on some machines](hang-1036-python-patched-on-some-machines.md)
- hang-5: [One bad disk stopped all writes](hang-5-one-bad-disk-stopped-all-writes.md)
- hang-7: [Commands and saves stayed on a node that was cut off, and a lost reply cost 35 s](hang-7-commands-and-saves-on-a-node-that-is-cut-off.md)
- hang-7: [Clients did not get away from a node that could not serve them](hang-7-failover-fails.md)
- hang-11: [A missing chunk stopped ranges that it had no record for](hang-11-missing-chunk-stopped-other-ranges.md)
- hang-13: [A forked child hung in its first job](hang-13-forked-child-hangs.md)
- hang-14: [A scan of many small ranges timed out, and loaded nodes seemed silent](hang-14-scans-of-small-ranges.md)
- hang-30: [On a slow link between nodes, a large write made healthy nodes seem silent](hang-30-slow-links-between-nodes.md)
- promise-7: [A snapshot could expire under a running job](promise-7-a-snapshot-expired-under-a-job.md)
- promise-7: [The seconds before a range counts as down](promise-7-the-seconds-before-a-range-counts-as-down.md)
- [A leader without its data never trimmed](bug-a-leader-without-its-data-never-trimmed.md)
- [A command stayed with a node that could not open its data](bug-a-command-stayed-with-a-node-that-had-not-joined.md)
- [A refused call outlasted its timeout](bug-a-refused-call-outlasted-its-timeout.md)
- [A backup failed on a slow link](bug-a-backup-failed-on-a-slow-link.md)
- [A client never learnt of new nodes, or was stopped by one](bug-a-client-never-learns-of-new-nodes.md)
- [A command gave up while all its nodes restarted](bug-a-command-gives-up-in-a-restart.md)
- [A round could wait for ever for pieces after a `break`](bug-a-holder-waited-past-a-break.md)
- [A lost order was never sent again](bug-a-lost-order-is-never-sent-again.md)
- [A job whose spill file had gone ran to its timeout](bug-a-missing-spill-file-hung-its-job.md)
- [A restore failed on a link that the backup had crossed](bug-a-restore-failed-on-a-slow-link.md)
- [A slow holder was recalled late](bug-a-slow-holder-was-recalled-late.md)
- [A page that crept out lost its snapshot](bug-a-slow-page-lost-its-snapshot.md)
- [A backup that stalled lost its snapshot](bug-a-stalled-backup-lost-its-snapshot.md)
- [An abandoned Python `load` went on until its timeout](bug-an-abandoned-load-went-on.md)
- [The balancer slept after its node was elected again](bug-balancer-slept-after-reelection.md)
- [Three drains that never ended](bug-drains-that-never-ended.md)
- [Holders took a burst of heavy jobs in different orders](bug-holders-ordered-heavy-jobs-differently.md)
- [One broken link failed every job with a large dict](bug-one-broken-link-fails-large-jobs.md)
- [An abandoned load was tried again until its timeout](hang-72-an-abandoned-load-tried-again.md)
- [A drain waited for a result that had been picked up](bug-a-drain-waited-for-a-result-that-had-been-picked-up.md)
- [hang-520: A round waited for an owner that the job had already replaced](hang-520-a-round-waits-for-an-owner-that-was-replaced.md)
- [hang-476: A loss just after a long round cost that whole round](hang-476-a-loss-just-after-a-long-round.md)
- [hang-510: Owners that were busy for a second ended a job](hang-510-busy-owners-end-a-job.md)
- [hang-692: A dead broker kept stalling the other brokers' partitions](hang-692-a-dead-broker-stalled-the-others.md)
- [hang-730: A killed restore of several tables held up a purge](hang-730-a-dead-draft-held-up-a-purge.md)
- [promise-682: A write from Python ended a save's hold after 0.3 s](promise-682-a-write-ends-a-hold-early.md)
- [hang-732: Later purges kept a purge from ending](hang-732-later-purges-starved-a-purge.md)
- [hang-740: A receipt broke a sound connection on a slow link](hang-740-a-receipt-broke-a-slow-link.md)
- [hang-741: A slow upload was cut off as soon as it had arrived](hang-741-a-slow-upload-was-cut-off-on-arrival.md)
- [hang-744: A range could not split while it waited for a drain](hang-744-no-split-while-a-drain-waits.md)
- [hang-813: Later purges kept a purge from ending while loads overlapped](hang-813-later-purges-and-loads.md)
- [hang-833: A broker that dies stalls the other brokers' partitions once](hang-833-a-dying-broker-stalls-the-others-once.md)
- [hang-920: A purge and a repair did not end after several faults (open, not reproduced)](hang-920-a-purge-and-a-repair-did-not-end.md)
- [hang-921: Purges in quick succession starve a stream whose broker is slow](hang-921-purges-starve-a-stream.md)

## A test was wrong, or raced

- test-1: [A test of costs depended on the jobs before it](test-1-costs-depend-on-earlier-jobs.md)
- test-2: [Freed memory took a node past its budget](test-2-freed-memory-passes-the-budget.md)
- test-3: [Much-read ranges stayed together](test-3-much-read-ranges-stayed-together.md)
- test-4: [Two random tests had been narrowed](test-4-random-tests-that-had-been-narrowed.md)
- test-5: [Four tests that had been loosened](test-5-four-tests-that-had-been-loosened.md)
- test-6: [What the history check left out](test-6-what-the-history-check-left-out.md)
- test-7: [Stalls that were the kernel's work for other processes](test-7-a-stall-that-was-the-kernel-s.md)
- [Tests that stall a share raced with the hedge of stuck shares](stalled-shares-in-tests.md)
- [test-893: Two tests took a job to end within a second](test-893-a-slow-job-has-two-events.md)
- [promise-1200: The page and the receipt gave a job different processor times](promise-1200-two-accounts-of-a-drivers-time.md)
- [promise-1202: `up` could take the port of another cluster's stopped node](promise-1202-up-took-a-stopped-nodes-port.md)

## One clock decided

- loss-15: [One clock that jumped made retention delete early](loss-15-one-clock-that-jumps.md)
- [A retention rule was set by one clock](bug-a-rule-was-set-by-one-clock.md)
- [One clock that was behind delayed retention](bug-a-slow-clock-delayed-retention.md)
- [In a cluster of two, one wrong clock made retention delete everything](bug-one-wrong-clock-of-two-expires-everything.md)
- [A hidden member, or a clock that gains in steps, expired fresh records](loss-60-clocks-that-hide-or-creep.md)
- [promise-746: Jumps of the clock expired a snapshot early](promise-746-jumps-of-the-clock-expired-a-snapshot-early.md)
- [loss-1930: A tag ended early beside a slow clock](loss-1930-a-tag-dated-by-a-slow-clock.md)

## A retry or a late copy was not known for one

- loss-2: [A save was applied twice](loss-2-a-save-applied-twice.md)
- loss-3: [A retried or late change was made again](loss-3-a-late-drop-hits-the-next-table.md)
- loss-16: [A late attempt that did not say its age was applied again](loss-16-attempts-that-do-not-say-their-age.md)
- wrong-1: [Reads reached a later table of the same name](wrong-1-a-scan-ends-early-on-a-new-table.md)
- [A late grant undid a later one once a save had filled its table](bug-a-late-grant-passed-a-filled-table.md)
- [A delayed first attempt of a write was applied again](bug-a-late-first-write-applied-twice.md)
- [A late grant landed on the next table of its name](bug-a-late-grant-landed-on-the-next-table.md)
- [A late renewal could let a snapshot in use expire](bug-a-late-renewal-moves-a-lease-on.md)
- [A repeated lowering of a right returned too early](bug-a-repeated-grant-returns-early.md)
- [hang-475: A restart in a shuffle ended a job with "two rows have the same key"](hang-475-rows-that-were-forwarded-twice.md)
- [loss-1928: The advised retry of a load took what was left of its source](loss-1928-a-retry-loaded-what-was-left.md)
- loss-2133: [A late copy of a first load was applied again](loss-2133-a-late-copy-of-a-first-load-was-applied.md)
- promise-2131: [A caller's own timeout was swallowed](promise-2131-a-callers-timeout-was-swallowed.md)

## A copy was counted that was not there

- promise-1725: [A job named a backup node that had restarted](promise-1725-a-backup-that-had-restarted.md)
- loss-5: [Copies that were counted, but were not there](loss-5-copies-that-were-counted-but-not-there.md)
- loss-7: [The scrub did not look at the files that a restart would read](loss-7-files-that-a-restart-would-read.md)
- loss-14: [A batch on two disks](loss-14-a-batch-on-two-disks.md)
- loss-14: [Two of five log members that went back lost writes](loss-14-two-log-disks-that-go-back.md)
- [promise-61: the audit events of a lone node get no copies later](promise-61-audit-events-of-a-lone-node.md)
- [A cluster of two lost everything with one disk](bug-a-cluster-of-two-had-one-log.md)
- [A full disk lost audit events on every node](bug-a-full-disk-lost-audit-events.md)
- [In a cluster of two, the replicas outran the copy of the log](bug-a-learners-replicas-outran-its-log.md)
- [An audit event's copies were sent only once](bug-audit-copies-were-sent-once.md)
- [A node that was alone in its cell kept no copies of its audit record](bug-a-lone-node-kept-no-audit-copies.md)
- [On two nodes, a power cut under writes stopped the log for good](bug-a-power-cut-left-the-learner-ahead.md)
- [In a cluster of two, a save was acknowledged while one log had it](bug-a-save-on-two-nodes-was-in-one-log.md)
- [In a cluster of two, drops and revocations were acknowledged while one log had them](bug-changes-on-two-nodes-were-in-one-log.md)
- [Segments that had just been copied into place counted as synced](bug-copied-segments-were-not-synced.md)
- [Draining a node lost its jobs](bug-drain-lost-jobs.md)
- [With one voter, a third node's writes and all reads rested on one log](bug-one-log-for-a-third-node-and-for-reads.md)
- [On two nodes, a write was acknowledged on one log while the voters changed](bug-one-log-while-the-voters-changed.md)
- [On a full disk, the audit record took the commit log's room](bug-the-audit-took-the-logs-room.md)
- [A power cut took the last audit events](bug-the-audit-was-never-synced.md)
- [New folders and exports were not synced into their parents](loss-73-names-that-were-not-synced.md)
- [loss-485: Audit events of 0.4 were lost as disks were replaced in turn](loss-485-audit-events-of-release-4.md)
- [loss-2104, loss-2106: changes were acknowledged with the commit log on one disk](loss-2104-a-log-on-one-disk.md)
- [hang-2141, hang-2101: `status` let the next disk go while the log could not spare it](hang-2141-status-called-a-short-log-safe.md)

## A node could not tell which cluster or history it had

- loss-6: [A node served the replicas of a lost history](loss-6-replicas-of-a-lost-history.md)
- loss-10: [A founder that nobody vouches for](loss-10-a-founder-that-nobody-vouches-for.md)
- [A folder that could not be written spent `--found`](bug-an-unwritable-folder-spent-found.md)
- [A founder that was stopped at once](bug-a-founder-was-stopped-at-once.md)
- [A new client's error on an old cluster said nothing of versions](bug-a-new-client-on-an-old-cluster.md)
- [A stray old node stopped the founder of a restored cluster](bug-a-stray-node-stops-a-restored-cluster.md)
- [New credentials on the same machines founded no cluster](bug-new-credentials-found-nothing.md)
- [A founder that was killed at once had spent `--found`](promise-60-a-founding-can-be-resumed.md)
- [hang-1183: A client stopped at a node of another cluster](hang-1183-a-node-of-another-cluster.md)
- [loss-1919: `trust-disks` elected former voters](loss-1919-trust-disks-elected-former-voters.md)
- [loss-1922: Another cluster acknowledged a client's writes](loss-1922-another-cluster-took-a-clients-writes.md)
- [loss-1923: Two seeds that were set up again founded a second cluster with the same id](loss-1923-two-seeds-founded-a-second-cluster.md)
- [hang-1987: A sound cluster refused its restore as "new"](hang-1987-a-sound-cluster-was-taken-for-new.md)
- [promise-2100: a forgotten node never joined again once its seeds had left](promise-2100-a-forgotten-node-asked-only-its-seeds.md)
- [promise-2240: after one `trust-disks`, an old disk without seeds was never stopped](promise-2240-trust-that-never-ended.md)
- [hang-2103: a pair does not take a new machine in place of a dead seed](hang-2103-replacing-a-seed-of-a-pair.md)

## Another Python or library behaved otherwise

- wrong-10: [Models scored otherwise than their libraries](wrong-10-models-score-otherwise.md)
- wrong-13: [An operand that NumPy's integer cannot take got an answer](wrong-13-operands-that-do-not-fit.md)
- wrong-13: [Spans in nanoseconds, and members that only NumPy has](wrong-13-spans-and-members.md)
- wrong-16: [Nodes with other zone or library files mixed their answers](wrong-16-nodes-with-other-library-files.md)
- wrong-20: [Odd fractions of a second, and base64's padding](wrong-20-odd-fractions-and-padding.md)
- wrong-20: [A `Flag` dropped unknown bits, and other changes of patch releases](wrong-20-flags-and-patch-releases.md)
- wrong-20: [A newer Python got 3.11's answer](wrong-20-newer-pythons.md)
- wrong-22: [Models whose library changed the training rows](wrong-22-models-of-sparse-matrices.md)
- hang-50: [NumPy values that make a job sequential](hang-50-numpy-values-that-make-a-job-sequential.md)
- promise-50: [Times, base64, weekdays and enums that were refused needlessly](promise-50-jobs-that-were-given-back.md)
- promise-50: [Jobs that release 0.2 answered rightly, and that are refused](promise-50-right-jobs-that-are-refused.md)
- [`ip_address(text).is_global` was refused from Python 3.12 on](bug-kinds-of-addresses-were-refused.md)
- [A Source was not compared with the client's patch release](bug-a-source-missed-the-release-checks.md)
- [A job hung when the time zones changed under its round](bug-a-round-outlived-its-library-files.md)
- [With pandas 1, a Timestamp equalled no date](bug-a-timestamp-equalled-no-date.md)
- [A sample of training rows in place of guesses about a model](wrong-22-a-sample-in-place-of-guesses.md)
- [Plain values only for a list of checked operations](wrong-13-a-list-of-checked-operations.md)
- [The listed differences of newer Pythons are refused](wrong-20-listed-forms-are-refused.md)
- [A second reading of the fixes for NumPy values and second tables](wrong-13-and-17-a-second-reading.md)
- [Six wrong answers with packages](wrong-answers-with-packages.md)
- [promise-523: An environment's time zone was taken for the machine's](promise-523-an-environments-zone-was-taken-for-the-machines.md)
- [hang-609: Arrow's threads crashed or hung a job](hang-609-arrows-threads.md)
- [promise-608: An unseeded Crammer-Singer fit was answered](promise-608-an-unseeded-crammer-singer-fit.md)
- [wrong-791: A writer that Python 3.13 rejects was answered](wrong-791-space-as-a-mark-of-csv.md)
- [promise-1948: Sound jobs were refused by the client](promise-1948-sound-jobs-were-refused.md)
- [hang-1980: A Kafka client that failed to start freed blocks twice](hang-1980-a-failed-kafka-start-freed-twice.md)
- [hang-2210: A hash table that had failed to grow freed a wild pointer](hang-2210-a-hash-table-that-failed-to-grow.md)
- [promise-2291: The fixes for frames refused four sound programs](promise-2291-sound-frames-were-refused.md)
- [promise-2293: `delete` refused a Polars column of keys](promise-2293-delete-refused-a-polars-column.md)

## A stand-in or a model did not act as the real thing

- [wrong-1504: An argument runs before a missing `append` is noticed](wrong-1504-an-argument-ran-before-a-missing-append.md)
- wrong-7: [A zip with a second table's list mixed up records](wrong-7-zip-with-a-second-table.md)
- wrong-8: [Regular expressions missed matches](wrong-8-regular-expressions-miss-matches.md)
- wrong-17: [A record in a job was no dict](wrong-17-records-are-not-dicts.md)
- wrong-42: [Recursion through `sum` or `map` ended early](wrong-42-recursion-through-hooked-calls.md)
- wrong-46: [Subtracting an int zero lost the sign of a Decimal zero](wrong-46-the-sign-of-a-decimal-zero.md)
- wrong-47: [Native code drained iterators that CPython leaves half read](wrong-47-native-code-drained-iterators.md)
- wrong-48: [A record was no real dict](wrong-48-a-record-is-no-real-dict.md)
- hang-3: [Returning a view of a large dict crashed](hang-3-returning-a-view.md)
- [A stand-in freed itself](bug-a-stand-in-freed-itself.md)
- [A timedelta times a large literal wrapped round](bug-a-timedelta-times-a-large-literal.md)
- [Models lost what a generator returned, and called a subclass's methods](bug-models-that-lost-a-result-or-a-class.md)
- [A stand-in got past its hooks, as a slice or in a dataclass](bug-stand-ins-that-got-past-the-hooks.md)
- [`dict(obj)` ignored the class's `keys`](bug-dict-ignored-keys.md)
- [A member of an enum of strs was not found in a large set](bug-enum-of-strs-not-found.md)
- [Equal keys of different kinds were taken for different ones](bug-equal-keys-taken-for-different.md)
- [Patterns, keywords and rows that should have raised](bug-errors-that-the-lowering-passed-over.md)
- [Folds hid the exceptions of the Decimal context](bug-folds-hid-the-decimal-contexts-traps.md)
- [A job's handlers saw errors that CPython does not raise](bug-handlers-that-saw-another-error.md)
- [A sort that is cut missed the error of two losers](bug-losers-that-could-not-be-compared.md)
- [A search through a slice of a group found nothing](bug-search-through-a-slice-of-a-group.md)
- [Small rules of Python that the lowering skipped](bug-small-rules-of-python.md)
- [An update from a held dict was lost whole when it raised midway](bug-updates-of-a-copy.md)
- [A `try` saw the errors of a model inside a sort key or a recursive helper](bug-try-around-a-function-that-is-not-inlined.md)
- [A key function of `max` ended a job with "two rows have the same key"](bug-logs-joined-by-an-inlined-function.md)
- [A table matched no sequence pattern, and equalled nothing](bug-a-table-equalled-nothing.md)
- [Records of two second tables compared by position](bug-second-records-compared-by-position.md)
- [A second table's column `µs` was no attribute](bug-normalised-names-of-second-records.md)
- [A second table's records are like the first's](wrong-17-one-kind-of-record.md)
- [wrong-535: A table raised where a list does not](wrong-535-table-raised-where-a-list-does-not.md)
- [wrong-721: `operator.iadd` of a list and a table left the list unchanged](wrong-721-iadd-of-a-table-was-lost.md)
- [wrong-705: Guarded functions have other docstrings](wrong-705-guarded-functions-have-other-docstrings.md)
- [promise-753: Indexes and slices built a whole second table](promise-753-indexes-built-a-second-table.md)
- [wrong-750: Under groupby, a generator's ending ran out of turn](wrong-750-ending-under-groupby.md)
- [wrong-751: Models closed a generator at another time](wrong-751-generators-closed-at-another-time.md)
- [wrong-752: A table's text was an address](wrong-752-table-as-text.md)
- [promise-781: Each scattered index into a long table took a pass](promise-781-a-pass-for-each-scattered-index.md)
- [wrong-780: An iterator over a second table missed a change](wrong-780-second-table-changed-under-an-iterator.md)
- [wrong-782: `json` gave a table to `default`](wrong-782-json-gave-a-table-to-default.md)
- [wrong-785: Under groupby, code that the lowering passes over ran out of turn](wrong-785-endings-that-the-lowering-passes-over.md)
- [wrong-786: A loop that left groupby kept changes for the rest of the group](wrong-786-changes-for-a-group-that-is-left.md)
- [wrong-885: An object from outside the lowered loop was hashed twice](wrong-885-an-object-from-outside-the-loop-was-hashed-twice.md)
- [wrong-912: Items were used only after their generator had ended](wrong-912-items-were-used-after-their-generator-ended.md)
- [wrong-915: An object that was made after a stop was hashed twice](wrong-915-an-object-made-after-a-stop-was-hashed-twice.md)
- [wrong-916: A format hid a read that changes something](wrong-916-a-format-hid-a-read.md)
- [wrong-919: A generator's effects on a variance's arithmetic, or on weights, came too early](wrong-919-a-generator-s-effects-on-a-mean.md)
- [wrong-1005: A job's `log.info` vanished, and its tracebacks had no lines](wrong-1005-logs-and-tracebacks.md)
- [wrong-1812: `tuple` in a parameter copies a large tuple](wrong-1812-tuple-in-a-parameter-copies.md)
- [wrong-1910: Lines that CPython never reaches are logged, and real ones are lost at a timeout](wrong-1910-lines-that-cpython-never-reaches.md)
- [hang-1911: A second sweep over a large dict with busy keys crashes the driver](hang-1911-a-second-sweep-crashes-the-driver.md)

## Other causes

- bug-1724: [A shared worker crashed as it left](bug-1724-a-worker-crashed-as-it-left.md)
- bug-1721: [The balancer threw on a copy to a node that had left](bug-1721-a-copy-to-a-node-that-had-left.md)
- wrong-1340: [An inline `pairwise` took its first item too early](wrong-1340-pairwise-took-an-item-too-early.md)
- wrong-1580: [A `Counter` whose method was replaced after its loop had only its leaders](wrong-1580-a-counter-patched-after-its-loop.md)
- wrong-1680: [An entry did not get an attribute that its class has a default for](wrong-1680-an-attribute-stayed-with-its-class.md)
- wrong-1682: [A copy of a frozenset had another order](wrong-1682-a-copy-of-a-frozenset.md)
- wrong-1750: [Calls with bad arguments raised another error, or none](wrong-1750-calls-with-bad-arguments.md)
- hang-1681: [Long numbers that were near one another shared a hash](hang-1681-long-numbers-shared-a-hash.md)
- wrong-1501: [A `zip` that had ended took no more from its first side](wrong-1501-an-ended-zip-took-no-more.md)
- wrong-9: [A later `submit` saw an older snapshot](wrong-9-a-later-submit-sees-an-older-snapshot.md)
- file-11: [Lost output with status 0](file-11-lost-output.md)
- file-12: [Loads that refused their own pages](file-12-pages-over-the-limit.md)
- hang-2: [A decimal column that is None throughout](hang-2-none-in-a-decimal-column.md)
- promise-4: [A function that `%autoreload` had reloaded was refused](promise-4-autoreload.md)
- promise-5: [The systemd unit, and an authority that was never renewed](promise-5-the-unit-and-the-authority.md)
- promise-9: [The documents disagreed with each other](promise-9-documents-that-disagree.md)
- [A segment's block could begin with an older version](bug-a-block-began-with-an-older-version.md)
- [A limit of zero crashed a merge](bug-a-limit-of-zero-crashed-a-merge.md)
- [A loop over a held collection that was also inside another variable crashed the driver](bug-a-loop-over-what-its-lowering-filled.md)
- wrong-1751: [A dict that was made from a held list kept an earlier value of a key](wrong-1751-a-last-value-joined-across-rows.md)
- wrong-1752: [A call with arguments that the built-in does not take gave an answer](wrong-1752-arguments-that-a-built-in-does-not-take.md)
- wrong-1753: [A message about a method's arguments names another class](wrong-1753-a-message-names-another-class.md)
- wrong-1754: [A frozenset in an unrolled table came back in another order](wrong-1754-a-frozenset-in-an-unrolled-table.md)
- wrong-1755: [A loop over a deque inside a list raised that it had changed](wrong-1755-a-queue-inside-a-list.md)
- promise-1780: [A client that only ran jobs never learnt that the environments had changed](promise-1780-a-client-never-learnt-of-an-environment.md)
- promise-1781: [The first job after an environment's removal is refused](promise-1781-a-job-after-an-environment-has-gone.md)
- [A drain just after a death kept the dead node as one of three voters](bug-a-drain-kept-a-dead-voter.md)
- [`down` stopped nothing after the cluster's folder was moved](bug-down-missed-a-moved-cluster.md)
- [`init --host` dropped the certificate's other hosts](bug-init-drops-hosts.md)
- [The packages of 0.2 said 0.1.0](bug-packages-kept-the-first-version.md)
- [The planner read past a loop's variables](bug-planner-read-past-a-loops-variables.md)
- [`pprint` and the names of zones were refused](bug-pprint-and-zone-names-were-refused.md)
- [A `zip` of a large list ended a job that had fitted](bug-zips-that-gave-up-all-holding.md)
- [Five small faults at the node's edges](promise-71-five-small-faults.md)
- [hang-200: `while xs:` on a large list crashed the job](hang-200-exception-through-cpython.md)
- [hang-203: A purge waited for a node that was down, or for another table](hang-203-a-purge-that-waited-for-others.md)
- [hang-204: One failed, full or hung disk failed jobs](hang-204-jobs-on-a-failed-disk.md)
- [hang-209: A forked child hung in its first call, and kept its parent's requests alive](hang-209-a-forked-child-and-its-parents-client.md)
- [hang-211: Saving a longdouble crashed the driver](hang-211-saving-a-longdouble.md)
- [hang-211: `status` aborted on a node of 0.3](hang-211-status-aborts-on-an-older-node.md)
- [hang-341: A copy whose save failed corrupted the node's heap](hang-341-copy-dropped-under-its-user.md)
- [promise-209: The operators' page says what is false](promise-209-false-figures-on-the-page.md)
- [promise-333: A save's audit event had no digest](promise-333-a-save-had-no-digest.md)
- [promise-536: Load balancers kept sending clients to a node in maintenance](promise-536-ready-in-maintenance.md)
- [hang-567: Backups could not be removed from a full volume](hang-567-backups-could-not-be-removed-from-a-full-volume.md)
- [hang-647: `backups remove` failed on two more kinds of full volume](hang-647-other-full-volumes.md)
- [hang-648: The check of old rejects can outlast its request](hang-648-many-old-rejects.md)
- [hang-649: Another host cannot clear a volume that the first backup filled](hang-649-first-backup-fills-volume.md)
- [test-658: A backup's layer was counted as saved before its files were put](test-658-a-layer-counted-before-it-was-saved.md)
- [promise-680: A refused change stayed on the audit record as 202](promise-680-a-refused-change-stays-at-202.md)
- [promise-703: A package seeds itself in C unseen](promise-703-a-package-seeds-itself-in-c.md)
- [promise-704: The command line gets no environment](promise-704-the-command-line-gets-no-environment.md)
- [Three leads on rights and erasure that were no bugs](leads-on-rights-and-erasure.md)
- [Leads on restores, streams and Parquet folders](leads-on-restores-and-streams.md)
- [promise-716: A negative seed was refused](promise-716-a-negative-seed.md)
- [hang-745: A driver's own work is lost with its node](hang-745-a-driver-s-own-work-is-lost-with-its-node.md)
- [promise-743: No backup could be made on an S3 server that refuses conditional puts](promise-743-no-backup-where-conditions-are-refused.md)
- [promise-798: The command line cannot print a frame](promise-798-run-cannot-print-a-frame.md)
- [promise-883: A local dataclass is refused for an attribute that its class would make again](promise-883-a-function-in-a-local-dataclass.md)
- [promise-910: Overlapping views that `__getstate__` makes are refused](promise-910-views-that-pickling-makes.md)
- [promise-911: Two threads that sent overlapping views could get a `RuntimeError`](promise-911-two-threads-packing-views.md)
- [promise-1041: SIGHUP ends a node](promise-1041-a-hangup-ends-a-node.md)
- [promise-1042: The web page misled](promise-1042-the-web-page-misled.md)
- [hang-1987: A stream stopped where tombstones are kept for ever, and an early reload ended the service](hang-1987-endless-tombstones-and-an-early-reload.md)
- [promise-2212: Equal results can have two digests](promise-2212-equal-results-with-two-digests.md)
- [promise-2105: A strict bound reads one leading key more](promise-2105-a-strict-bound-reads-one-key-more.md)
- [hang-2254: `refill` crashed node after node](hang-2254-refill-crashed-node-after-node.md)

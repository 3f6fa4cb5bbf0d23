# Jobs that release 0.2 answered rightly, and that are refused

Independent testers (models) compared each group of fixes with the release, and most of the needless refusals that they found [were lifted](bug-ordinary-jobs-that-were-refused.md), and [some more later](promise-50-jobs-that-were-given-back.md). These are left, since a check cannot tell them from a job
that would be wrong. Each refusal names its cause.

| job | the wrong answer that it resembles |
|---|---|
| a `--param` as a key among values from JSON | [wrong-18](wrong-18-parameters-of-a-guessed-type.md): the JSON may hold the word as text |
| `csv.writer` with a `dialect`, from 3.12, and the other uses in `packing/changes.py` | [wrong-20](wrong-20-newer-pythons.md): some data brings out a difference, and the cluster does not watch for it |
| an enum whose mix-in computes in its `__init__` and has slots or its own equality, or comes from another Python | [wrong-45](wrong-45-enums-with-a-base-of-the-jobs-own.md): the member cannot always be made again, and its text has changed |
| some rows for a scaled pipeline, and some small XGBoost models | [wrong-22](wrong-22-models-of-sparse-matrices.md): a model does not say what it was trained on. [Ended by a sample](wrong-22-a-sample-in-place-of-guesses.md) |
| a returned set of numbers that operators made, and that fits no page file | [wrong-14](wrong-14-results-come-back-changed.md): its order cannot be found |

Each open row has an expected failure, in `tests/client/test_versions.py` and `test_state.py`, and in `tests/system/test_word_parameters.py` and `test_returned_sets.py`.

# JSON whose values fit no one type

**How it showed.** A column with 5 and 2**64 - 1 was refused for the 5. The advice was `--type id=TYPE`, and no type worked: a JSON number could not enter a column of text. Nor could an object, and `"n/a"` could enter no column of numbers.

| form | now | why |
|---|---|---|
| numbers that no type holds | text, as written, with a note | the rule of CSV. `decimal` would keep them numbers, but one file's ids would then get two types from its two formats |
| an array or object | stops; `--type C=str` keeps its JSON text | flattening has several readings |
| `"n/a"` or `""` among numbers or bools | stops; their type makes it None, and `str` keeps all | CSV takes it for None unasked, but JSON has `null`, so its writer chose a string |
| other mixtures; a number for a table's column of text | stops; `--type C=str` | `5` and `"5"` become one value, which only the user can allow |

The message now names only types that work, and a value of the rarer kind. `test_load_json.py` follows each piece of advice that it prints.

**A trap.** The survey gives up a reading after 20 misfits. Had `"n/a"` counted as one, numbers below 20 of them would have gone unchecked, and `--type C=float` could have rounded without a note. So such strings are counted apart.

**Limit.** Text that is kept is not parsed, so a misspelt number inside an object is stored as written. **Cost.** One test of length for each JSON string; not timed.

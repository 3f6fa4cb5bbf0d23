# One table of operations

**Problem.** An instruction's name was a string, and each user knew the library for itself. The splitter had 1,102 comparisons with string literals. Four places listed
functions of `operator`, three said which class makes which container, and tests such as `ends_with("in")` stood for a kind of operator. Adding a call meant finding them all.

**Design.** The name is a `Name` (`program/name.h`). It is looked up once, when it is made, and carries an id and the traits from `program/operations.cpp`: what the call
gives, whose method it is, and what it does to its first argument. Programs still encode the text, so no format changed.

| option | verdict |
|---|---|
| an enum in place of the text | attributes, the job's own methods and unlisted functions need the text anyway |
| each operation's code in the table | the two inferences and the emitter need different things of a container's method, so they switch on what it yields |
| **text, an id and traits** | chosen. A misspelt id does not compile |

| comparisons with a literal | before | after |
|---|--:|--:|
| `analysis` | 269 | 25 |
| `codegen/emit` | 222 | 27 |
| `codegen/machine` | 64 | 27 |
| `frontend` | 424 | 288 |
| all of the splitter | 1,102 | 474 |

Most of the rest name no operation: the roles of syntax nodes, special methods, keywords, modules and LLVM's helpers.

**How it was ported.** 91e379a had the table, mixed with other work. Its hunks were compared token by token with ids turned back into text: 533 were equal and were merged as they stood, and
the others were read and chosen. One trap: the emitter cut `builtins.` off a name before comparing it, so two tests that were added later would have compiled and never matched.

**What changed besides.** The lists had differed. A known call of `operator.floordiv`, `mod`, `pow` or a bitwise operator is now specialised like `operator.add`, and
native code infers item types after `extendleft` as after `extend`. All 2,476 differential tests pass unchanged.

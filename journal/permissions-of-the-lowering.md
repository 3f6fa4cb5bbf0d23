# What the lowering permits, and on what ground

**Problem.** Independent testers (models) got over twenty wrong answers from the lowering of 0.6. In each, it allowed a short cut because it saw nothing against it. Mending such cases one by one had failed in three releases.

**Decision.** Each permission gets one home, where the default is "no", and a list or a check says "yes".

| permission | was given unless | is given if |
|---|---|---|
| drop state that nothing reads | a stop had a reason | every stop that may be reached is a marked exit |
| reorder or leave out errors | a `kTry` was open | `may_be_caught` says no, which counts every kind of handler |
| leave out special methods | an operand asked for one | no operand, result of a special method, class or error's message can |
| copy an array or a dict's subclass | a step on the copy was unlisted | every step on it, or on what holds it, is listed, and so is every special name of its class |
| drop a cache | the source spelt a danger | results are of listed kinds, and the driver's calls pass their checks |
| read a group ahead | one loop spelt an exit with it | no variable and no exit can hold an iterator |

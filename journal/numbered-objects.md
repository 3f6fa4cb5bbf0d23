# Objects that a loop passes around

## The problem

Two jobs of a team's batch timed out, and made 60% of its everyday work. Both build `fired = [rule for rule in self.rules if rule.fires(p)]`. An object from before the loop had two forms: a variable for each attribute,
while it is used only through them, or else a copy. A copy has another identity, so `rule in fired` was refused, and a rule with state that sat in two lists was tangled.
I wrote 46 other spellings of rule engines, state objects and callbacks before changing anything. 18 were parallel and native.

## The design

Such an object gets a number, which is the only member of an enum of its own (`program/numbered.h`). Enums already go by identity in both engines, in keys and in rows, so no later stage changed but for three folds of
the specialiser. The driver has the object itself in its class's place, so replays use the real thing. Each use is a choice among the objects that the inference finds, by the code that already chose among classes.
`asking.h` lists the steps that cannot tell a number from its object; any other takes the number back. With that all 46 were parallel and native.

| option | why not |
|---|---|
| lists of rules with a flag for each, in the lowering | serves `fired`, but not keys, states or alerts that hold their rule. The specialiser makes those flags from numbers anyway |
| one enum for all the objects | the inference knows classes and not members, so every use would choose among all |
| always numbering | `histograms[hour].add(x)` would become 24 branches, and trees would not be read as trees. So it is a second try, kept only if its plan is better |
| numbers in held collections | a later loop, and the result's pickler, would have to know them. A collection that holds one comes to the driver |

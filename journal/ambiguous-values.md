# Values that a file spells in two ways

`1.085` beside a column of `1,50` loaded as 1085, with a note. Files are pasted together from several sources, so one column proves
nothing about the next, and a script never reads a note. The same held for the order of day and month, `02.03.2026`, `007` into an
`int` column, digits below a microsecond, and times without an offset among times with one. Each is now refused with its option.

| option for numbers | outcome |
|---|---|
| other columns decide, with a note | the fault |
| keep the column as text | nothing is lost, but every job on it fails far from the cause |
| refuse whenever the column itself has no proof | it would refuse any CSV with a rate of three decimals, such as those of pandas and of our own export |
| trust another column with a decimal point | it loaded `1.234` from files with tabs, bars or semicolons unasked, which a reviewer (a model) found |
| **refuse, unless the file is JSON or has commas between its fields, and nothing in it speaks against the point** | |

So other columns can raise a doubt, but never settle one. What remains is a comma-separated
file whose only sign of dotted thousands is the ambiguous column itself.

Left as they are: a later record with the same key replaces the earlier, which is what a key means, and is counted; and `NA` or `-` among
numbers is None, as no number is spelled so. [What other files of a load may settle](bugs/file-8-assumed-meanings.md) came later.

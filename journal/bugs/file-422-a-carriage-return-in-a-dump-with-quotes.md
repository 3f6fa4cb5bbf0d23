# file-422: A carriage return at the end of a row of a dump with quotes is dropped

**Found by** the developer (a model) who fixed file-420, of which it was a remainder.

**How it showed.** With `--escapes all`, a value lost a CR at either end of its row, or U+FEFF at its start. MySQL escapes neither.

**Cause.** The reader took them for a line end and for the mark of a joined file.

**What failed.** Letting most lines decide gave joined dumps wrong values (file-451). The bytes allow both readings.

**Fix.** The load stops, and says how to get either reading, if only some rows have such a character. It goes on where the file shows that they are no data: the same line end follows a quote or `\N`, the last column holds no text,
a header is repeated, or the file begins with a mark. A dump whose rows all end in a CR is a file with CRLF, byte for byte, and is read as one.

**Test.** `tests/system/test_load_escapes.py`. Six cases fail without the fix, and five others check files that must still load.

**Cost.** Dumps with different line ends that were joined with none of those signs must be loaded apart. Other files are not checked.

**A second tester (a model)** found that a last column of codes such as `007` was taken to hold no text. It now counts as text.

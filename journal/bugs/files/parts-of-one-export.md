# The parts of one export were misread or refused

**Found by.** The tester of files and everyday use (a model).

**How it showed.** A part without the header was read by other columns, a part with only the header became a link, and an empty part stopped the command.

**Cause.** Each file was judged alone.

**Fix.** Files with a header are read first. The others wait, and then know those headers. A blank file among several is passed over, and a part with no rows needs no clear columns. A file with no header stops the command if it has the shape of a file with one and would be read by other columns.

To lend it the header was rejected: a different file of the same width would then be misread.

**Test.** `SeveralFilesTest`.

**Cost.** The start of a file with no header is read twice when there are several files.

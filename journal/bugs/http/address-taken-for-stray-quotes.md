# One invalid link with an address of two lines refused its batch

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A well-formed CSV batch got a 400 if an invalid link had a quoted id with a comma and a line end.

**Cause.** The check for stray quotes took any comma in quoted lines for a hidden row.

**Fix.** A line that ends within the quotes must also have something like a time as its third field. Counting commas was rejected: an address may have many, and two stray quotes on neighbouring lines may enclose only one. An invalid link whose address has a bare number in just that place still cannot be told from stray quotes.

**Test.** `EncodingTest.anInvalidLinkWithAnAddressOfTwoLinesSpoilsNoOther`.

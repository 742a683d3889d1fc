# A link was late behind an upload that broke off just as its window fell due

**Found by** `ClientsPartTest`, in one of the rounds 8801 to 8850. It last showed in round 8837.

**How it showed.** An upload began 15 ms before a window was due, and broke off 5 ms after. The link behind it was `late`.

**Cause.** A node spoke for a broken upload only if a report had listed it. The coordinator asks a few milliseconds after the due time, and the break fell in between. The key's owner then dated the batch by when it heard of the refusal.
Any unread refusal had that gap, for as long as its notice was on its way.

**Fix.** A node also speaks for an upload during which a window has fallen due. The notice of a refusal carries its moment, and the node lists the batch until the owner can have reported it.

**Test.** `ClientsPartTest.whatIsQueuedBehindAnUploadThatBreaksOffJustAs…` tries each millisecond around the due time.

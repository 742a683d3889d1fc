# A large part of a history keeps the size that it joined with

**Found by** the reader of the documents (a model), which admitted it.

**How it showed.** A part of 33,000 accounts lost one to a retraction. The history still gave 33,000, and said `earliest`.

**Cause.** Only roots' sizes are kept right. A read counts what is left of the parts, up to 32,768 accounts.

**What failed.** Without that limit the size was right, but a part of a million took 1.2 s in one process. Every history is counted once its partition has had a repair, so a giant's would take minutes, and clients give up after 4 s.
A real fix has repairs take each loss off all the parts above it, which changes the stored state and the loop's messages.

**What is mended.** Such a history no longer says `earliest`, also where its parts have lost nothing.

**Tests.** `LargePartsTest`, whose first test is a known bug.

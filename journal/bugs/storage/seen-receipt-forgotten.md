# A receipt that had been seen was forgotten

**Found by** a review of the design, and shown on six real nodes by a tester (both models).

**How it showed.** The cluster rightly waited for a third copy, and named the two old disks. The notary was then paused for 3 s, and window 0 was published with 600 of 610 links.

**Cause.** A seal that saw a receipt failed and stored nothing. Every retry asked again, and took one silent second for "no receipt".

**Fix.** `ReceiptInquiry` writes the receipt into the ledger's record, as the note `receipt-seen`, before the seal goes on. That write also fails any other seal that was about to close the ledger.

The same reading found a wait that nothing could end: if all three copies had lost an entry that the record's own note `confirmed` covered, deleting the files of ends did not help. The error now names a file by which an operator gives that entry up.

**Test.** `ReceiptsTest.aReceiptThatASealHasSeenOutlastsItsNotary` and `aLossOfWhatTheRecordVouchesFor…`.

**Cost.** One write to the voters for a ledger whose copies have lost an entry, and a note in directory format 9.

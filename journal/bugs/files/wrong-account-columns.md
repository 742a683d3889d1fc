# A channel or a country was taken for an account

**Found by.** The tester of files and everyday use (a model).

**How it showed.** `account_id,counterparty_id,amount,source` linked `source` to `account_id`, so twenty rings became three, with exit status 0. So did a fraud label called `target`, countries called `origin,destination`, and names beside IBANs.

**Cause.** A column got a role by its name alone, and a column of an unknown name counted as unable to hold accounts. The reader looked for a reading, and never for a second one.

**Fix.** `AccountColumns` proposes two columns as before, and then looks for rivals. The burden is turned round: any column is a rival unless its name or values rule it out. With no header, the columns after the third are rivals too, and ten digits count as a time only if they lie in the past, which phone numbers mostly do not.

To stop at every extra column was the first idea. It would stop `txn_id,from,to,amount,memo`, the commonest file there is. So a pair of names gives way only to another pair, or if it is vague and two of three signs are against it. Forty-three invented headers were read by the old and the new code. That showed two misreads that were left, `from,to` holding Unix times and `sender,receiver` holding people's names, which now stop. The first version also stopped `run --window` on `1,2,0.5,20`, taking the time for a rival, which `RunCommandTest` showed.

**Test.** `TwoReadingsTest`, in both directions: files that must stop, and files that must not.

**Cost.** Some files that were read rightly now need `--src` and `--dst`, such as `customer_id,device_id,login_id`. The rules still rest on lists of English names. Columns called `src,dst` are never doubted. With all the new checks, `components` on 500 files of 1,000 rows took 11 s where it had taken 7, and on one file of 3 million text ids 12 s as before, with a fifth more CPU time. Each is one run on a loaded machine.

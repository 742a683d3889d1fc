# Without a UTF-8 locale, commands answered for another id

**Found by.** The tester of clients and Kafka (a model).

**How it showed.** Under cron, `windlass deny-list --add Müller` exited with 0 and denied another id.

**Cause.** The JVM decodes arguments by the locale, and puts U+FFFD for each byte that it cannot decode.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale is ASCII or is not installed. `Main` refuses an argument that still holds U+FFFD.

**Test.** `ExitStatusIT`.

**Cost.** One run of `locale` at each start. An id that really holds U+FFFD can be named only over HTTP.

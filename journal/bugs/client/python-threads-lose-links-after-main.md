# Python threads lost their links once the main thread had returned

**Found by** a tester of the libraries (a model), with `python-threads-lose-links-after-main.py`.

**How it showed.** A consumer thread delivered 0 of 20 links, and the program's own pool 1 of 20. Both programs exited with 0.

**Cause.** Every send and lookup went to a `ThreadPoolExecutor`. CPython closes all such pools when the main thread returns, and only then waits for the other threads.

**Fix.** Calls run on daemon threads of the package's own (`_threads.py`), or on the caller's if none can start. The package still imports `concurrent.futures.thread`: pyarrow imports it when it first reads a frame, and that import fails too once the main thread has returned.

**Test.** `test_writer.py`, `test_threads_go_on_after_the_main_thread_has_returned`.

**Cost.** Up to 64 idle threads stay for the life of the process. With a new thread for each attempt, a lookup took 1.2 to 1.7 ms of processor time on a crowded machine, against 0.65 to 0.9 ms before. With threads that are used again it takes 0.46 to 0.73 ms.

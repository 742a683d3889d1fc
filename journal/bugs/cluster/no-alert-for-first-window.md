# no-alert-for-first-window

**Found by** reading the alert rules.

**How it showed.** A cluster on the manual clock whose first window is closed and never published fires no alert.

**Cause.** The metric of closed windows was left out until a window was published. The rule also needed the series of published windows, which does not exist
before then.

**Fix.** Closed windows are counted as soon as the first open one is known. The rule fires unless it sees a publication.

**Test.** A case in `alerts-test.yml`. `MetricsIT` asks for the metric before the first window.

**Cost.** None.

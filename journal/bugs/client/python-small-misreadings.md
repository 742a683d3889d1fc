# Three Python calls gave a wrong cause, or nothing

**Found by** testers of tables and clients (models): the first with `python-refuses-a-dataframe-as-no-dataframe.py`, the others by hand.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Polars frame got "Give a pandas DataFrame, not a DataFrame". | The message had only the class's name. | It names the library, and `to_pandas()`. | `test_a_frame_of_another_library_is_named` |
| `kinds="card,device"` found nothing. | It was taken as one kind. | A text with a comma is refused. A list is taken as it is, since a kind may hold a comma. | `test_a_frame_is_looked_up_with_the_checks…` |
| Before the first window, `lookup_frame` raised `Refused`. | It first asks for the tags' names, which was a 404. | That counts as no tags, and each row gets the status 404. | `test_before_the_first_window_no_row_has_features` |

**Cost.** None.

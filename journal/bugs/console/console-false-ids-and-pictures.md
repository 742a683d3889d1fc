# The console showed or sent something other than what was meant

| Fault | Fix |
|---|---|
| A field drops line ends, so Watch on `cust:9\r` watched `cust:9`. | Control characters are shown as their symbols everywhere, and a typed symbol is one more reading of an id. Keeping the exact id beside the field would have mended only fields that nobody edits. |
| The quotes round `"trail "` came from a style, so pictures, toasts and the tab's title lacked them. | One function spells an id as plain text. |
| The dotted line for 399 links was as short as one link, and hidden under two circles. | It is at least a third as long as the longest drawn way. A path that was cut off before any arrival is no longer drawn. |
| Watch from a past window opened a list that was pinned there. | Watching leads to the present. |
| Hubs went on showing a deny-list that a colleague had changed. | It reads the list again every few seconds, but not during the user's own change: my first version said "denied" before that held, and a test caught it. |
| A prefix that was pasted from an export kept its apostrophe, and denied nothing. | It is read as an unseen id is. |

**Tests.** Six in `TruthfulConsoleIT`, which failed before in Chromium.

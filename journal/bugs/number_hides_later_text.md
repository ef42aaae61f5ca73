# One number hid all of its field's text

State: fixed

**Found by** a reviewer, a model.

**How it showed.** A field had the number 3, and then `"FAULT"`. `last` gave 3, in the API and in InfluxQL, and an export lacked the string.

**Cause.** A request with no `type` meant the numbers if the field had any. The Go client and `shardline aggregate` meant only numbers.

**Fix.** States, exports and aggregates of `count`, `first` and `last` bring both series. InfluxQL shows both in one column.

**Tests.** `TestAWordMarksAnOutageInEveryInterface` and `TestTheGoClientBringsBothKinds`.

**Cost.** Such an answer may have two series of one name and labels. A statement that only shows or counts a field first lists its text.

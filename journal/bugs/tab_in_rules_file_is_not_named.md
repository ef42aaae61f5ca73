# A tab in a file of rules was not named

State: fixed

**Found by** a tester of 0.7.0, a model.

**How it showed.** A line that was indented with a tab got "found character that cannot start any token", and an editor shows no such character.

**Cause.** The YAML library's message was passed on as it came.

**Fix.** With that message, the line is looked at. If its indentation has a tab, the error says so.

**Test.** `TestAMistakeIsNamedWithItsLine`.

**Cost.** None.

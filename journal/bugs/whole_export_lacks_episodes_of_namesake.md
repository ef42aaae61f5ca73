# Requests for everything lacked the episodes with a field's name

State: fixed

Covers: sql_lacks_episodes_of_namesake, rename_leaves_episodes_of_namesake, pages_bring_episodes_of_namesake

**Found by** a tester of clients, a model. No release had it.

**How it showed.** An alert had the name of a field. An export of all series left its episodes out, SQL and InfluxQL lacked them in `_alerts`, and the rename of a turbine left them behind. None gave an error. A page whose `within` named `_alerts` had those that the whole answer lacked.

**Cause.** A selector [brings such episodes only if it names their measurement](reader_alert_changes_others_answers.md). That also hit the selectors which programs make up to mean all.

**Fix.** They are hidden only where they could pass for the field. Exports and look-ups of everything have them, and so do the schema and InfluxQL, which keep measurements apart. A rename spells them out, and `within` does not.

**Test.** `TestWhatIsAboutEverythingHasTheEpisodesWithAFieldsName`.

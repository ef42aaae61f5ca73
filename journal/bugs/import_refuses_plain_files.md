# Import asked about files that say nothing of a zone

State: fixed

**Found by** a tester of the fixes that followed release 0.7.0. No release had it.

**How it showed.** Import refused titles such as `Rapport horaire` and `Data per uur`, and headings such as `ingest_time` and `TimeGenerated`. Release 0.7.0 loads them.

**Cause.** `horaire`, `horario`, `orario` and `uur` counted as words for a clock wherever they stood. The words that a heading may have named few events.

**Fix.** Such a word means hourly after a noun for data that it agrees with, or after `per`, unless the title also says local, summer or the like. A heading may name an event or a thing that has a time. Accepting every English participle would be shorter, but would pass `adjusted_time` and `prevailing_time`.

**Tests.** `TestATitleMaySayThatItsDataIsHourly` and `TestAHeadingMaySayWhatItsTimeIsOf`.

**Cost.** The words are still lists, so a rare one costs a question. A title such as `Informe horario boliviano` reads two ways, and passes for a plain one unless its nationality is listed.

**Kept on purpose.** The tester's last file has the headings `time,power` and one row with its time in quotes. A report of `aggregate --merge --wide` that is cut after its first row has the same bytes, so it is [still refused](cut_wide_report_imports_as_whole.md).

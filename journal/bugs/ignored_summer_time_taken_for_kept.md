# `ignore_dst=1` passed for a clock with summer time

State: fixed

**Found by** a model that tested import.

**How it showed.** Beside `Europe/Berlin`, a title such as `ignore_dst=1` or `Disable DST: yes` had no effect. Summer's points were an hour early, with exit 0.

**Cause.** Any title that ended as `DST: on` does counted as affirming summer time.

**Fix.** That must be the setting's whole name, or follow a word such as `use`. Any other needs `--timezone`.

**Tests.** `TestATitleOnSummerTimeIsHeldAgainstTheHeading`, seen to fail.

**Cost.** A title such as `Logger DST: on` needs the flag too. `ignoredst=1` [is still overlooked](import_overlooks_title_or_folder.md).

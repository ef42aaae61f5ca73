# Import read words about the zone as UTC

State: fixed
Covers: zone_in_heading_ignored, zone_in_title_with_clock_ignored, offset_from_utc_read_as_utc, summer_time_remark_ignored, later_zone_ignored, time_format_zone_name, timezone_flag_shifts_utc_column, utc_time_shifted_by_offset_column

**Found by** the tester of import and export, a model.

**How it showed.** Every point was stored hours off, with exit 0.

**Cause.** A zone was looked for by a short list, only above the data, and whatever stood beside a match was ignored. Columns of offsets and of other times were never held against the result.

**Fix.** In a setting for the zone, and in brackets in the time's heading, every word must be known (`zonetext.go`). Footers, later comments and times in titles must agree with the zone, and cannot give it. Columns of zones, and of times in a known zone, are compared with each row's instant (`rivals.go`). A name such as EDT must be the one that `--timezone` has at that time, and the machine's zone plays no part.

**Test.** `TestAllThatIsSaidOfTheZoneAgrees`, `FuzzZoneText` and the property test.

**Cost.** `Local time`, and unknown words in brackets, need `--timezone`. A title may be about anything, so there only known words for zones and places raise a doubt.

**What failed.** Looking words up among the zone database's cities made a doubt of the caption `North`, since `Australia/North` exists. Refusing every unknown word in a heading would refuse `Horodatage`.

# Keeping replicas alike, and rules that name a bucket
Status: current.

## Parsed rules

Applying `Retain` parsed selectors with Prometheus' parser, and a failure meant "keep all". An upgrade of that library could have split a group in a rolling upgrade.
The leader now logs conditions: a label, a sorted list of values or a pattern, and a negation. Patterns use Go's `regexp`, whose syntax is under Go's promise of compatibility.
It is a field of the old entry and no new kind, since zero means what its absence did.

## The audit

| What to hash | Verdict |
|---|---|
| A running hash that each entry updates | Cheap, but every new field needs code, and a forgotten one is never noticed |
| The bytes of a checkpoint | Covers new fields by itself. But a later release writes more fields, so it would cry wolf in exactly the mixed cluster that it is for |
| The checkpoint's values, with zeros left out | Chosen. It is streamed a series at a time, so it takes no copy of the heads |

The review suggested comparing at each `Tidy`. Those come every few seconds, and a hash walks all series, so it has entries of its own, every 10 to 20 minutes.

A replica that differs is reported and not rebuilt. It knows only that it is unlike the leader, which may be the wrong one.

The simulation audits every few seconds, and its first run found a difference. `LatePoints` rests on a count in each series that checkpoints lack, so a restored replica counts fewer.
It only hastens seals, so the hash leaves it out.

The control group uses the same hash. Its state is a few kilobytes, so one entry every 20 s both compares the previous hash and takes the next.
That entry is an empty command with fields that older releases skip, so it needs no version.

## Rules that name a bucket

0.2.0 stored `bucket=plant/long` as `_db="plant/long"`, and 0.3.0 as `_db="plant",_rp="long"`. A rule that kept the former for ever silently stopped covering its sender.

| Option | Verdict |
|---|---|
| Add a twin rule to the topology at the upgrade | A script that later changes the old rule leaves the twin behind, and patterns have no twin |
| Try both spellings, and keep the longer | Never deletes, but a short rule for a bucket would stay dead, and the choice of a series' rule would depend on durations |
| Give selectors a derived label for the bucket, and have the leader spell each rule out | Chosen. The state knows nothing of it, and the preview of a change counts by the same selectors |

My first draft only widened the rule. That still lost points where `{_db="plant"}` came first, since that rule now takes the new series before the bucket's own is tried. So it leaves out the buckets of later rules.
A second draft spelt every plain database as `DB/autogen`, by which `_db!~".*/.*"` matched nothing. The default policy now counts only where a rule lists it.

One case cannot be told apart: a rule for `{_db="plant"}` with no rule for any bucket. It did not cover `bucket=plant/long` in 0.2.0, and 0.3.0 documents that it does.

# Checking the files that backups share

A backup shares nearly all its files with the one before. So one file that rots or is archived spoils every later backup, while each says that it is whole. Release 0.6.1 read a file back once, and left the rest to `--recheck`.

## Rot

The figures are arithmetic, for 1 TB of files and a backup every five minutes, which a standby needs.

| Option | Reads a month | Bound |
|---|---|---|
| Read all at each backup | 8,640 TB | One backup |
| Read a thirtieth at each backup | 288 TB | 30 backups, which is years for monthly ones |
| Read a random share | Any | None |
| Store each file's last reading, and read the oldest | 1 TB | 30 days. But images would change at every backup, and could not be shared |
| **Give each key a moment in every 30 days** | 1 TB | 30 days. Chosen: it stores nothing, and the load is even |

We first meant to go by the store's clock, as the check for changed files does. But a backup knows that clock only by the latest catalogue, which is as old as the last backup. After a pause of half a year it would have read a day's share.
So it goes by the nodes' clocks. One that is ahead causes extra reads. One that goes back delays the scrub by as much.

A first backup after the upgrade could have read everything. That would hold up a standby for hours, so the bound holds from 30 days after the upgrade, or from a `--recheck`.

## Archive tiers

| Option | Outcome |
|---|---|
| Count Intelligent-Tiering as archived | Every backup would upload everything |
| Ask only about objects older than 90 days, or rely on the scrub to keep them warm | That holds for Amazon alone |
| A `HEAD` for each, inside the listing | It knows only Amazon's header, and the sweeps of offload stores would pay too |
| **Read one byte of each object whose class is not known to be ready** | Chosen. It asks what a restore would. It keeps such objects in the frequent tier |

## How it works in 0.7.0

### What a backup takes for damaged

An object is damaged if it is missing, archived, unreadable, or has other bytes than its checksum says. A listing can vouch for an object by its exact size, and any other is read. If its class of storage does not show whether it is archived, its first byte must be read too.
A backup also reads each object that it would share, and replaces it if it is damaged, unless the last backup names it and the store last modified it before that backup began.
An object's time cannot tell its upload from a change soon after, so each upload is read back once. The start of a backup is the store's time for the latest catalogue, so no node's clock has a say.

Rot changes neither size nor time, so backups also **scrub**. The hash of an object's key gives it one moment in every 30 days. A backup reads the objects whose moment lies between its base's time and its own, and these spans leave no gap.

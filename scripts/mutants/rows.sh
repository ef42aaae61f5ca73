# shellcheck shell=bash
# Rows of devices, the sets of a file's times, and loans between heads.
rows=(./internal/storage/state -run 'Row|PlainModel')
lists=(./internal/storage/head -run Rows)
mutant rows-version storage/state/rowlog.go 'sh.codes && ' '' "${rows[@]}"
mutant rows-repeats storage/state/rowlog.go 'col.Repeats || ' '' "${rows[@]}"
mutant rows-sealed storage/state/rows.go 'sv.judgesAny(ordinal, ordinal+uint32(st.points)) ||' '' "${rows[@]}"
mutant rows-stored storage/state/rows.go 'len(s.stored) > 0 ||' '' "${rows[@]}"
mutant rows-expired storage/state/rows.go 'first >= s.latestCutoff &&' '' "${rows[@]}"
mutant rows-types storage/state/rows.go '|| s.rowRetypes(st, d)' '' "${rows[@]}"
mutant rows-places storage/state/write.go 'w.Rows || ' '!w.Rows && ' "${rows[@]}"
mutant rows-dissolved storage/state/rows.go '!d.roster.rows.Empty()' 'false' "${rows[@]}"
mutant rows-reference-erased storage/head/reference.go 'return ref.erased == nil' 'return true' "${rows[@]}"
mutant rows-one-reference storage/head/rows.go 'rs.renewed == index' 'false' "${lists[@]}"
mutant rows-by-name storage/state/rowlog.go 'bytes.Compare(name, sh.name) > 0' '!bytes.Equal(name, sh.name)' "${rows[@]}"
mutant rows-line-by-name storage/state/rowlines.go 'bytes.Compare(before, name) >= 0' 'bytes.Equal(before, name)' "${rows[@]}"
mutant rows-line-sealed storage/state/late.go ' && !probed' '' "${rows[@]}"
mutant rows-line-shelved storage/state/late.go ' && !cold' '' "${rows[@]}"
mutant rows-line-types storage/state/rowlines.go 'ro.kinds.at(place) == series.Float' 'false' ./internal/storage/state -run TestEachIntegerOfALine
mutant rows-kinds storage/head/coder.go 'kind.Convert(x[i], col.kind); !fits {' 'kind.Convert(x[i], col.kind); false {' "${lists[@]}"
mutant rows-units storage/head/coder.go 'whole && divides' 'whole || divides' "${lists[@]}"
mutant rows-tally-forgotten storage/state/sealplan.go 'lastForget < a.Job' 'true' "${rows[@]}"
mutant rows-tally-order storage/head/tally.go 'r.first <= previous.last' 'false' "${lists[@]}"
mutant rows-loose storage/head/rows.go '!rs.loose.mayHave(span{first, last}) &&' '' "${lists[@]}"
mutant loan-when-full storage/home/loan.go 'all.bytes >= all.limit' 'all.limit == 0' ./internal/storage/home -run Loans
named=(./internal/storage/state -run ANewSeriesLeaves)
mutant rows-named-version storage/state/rowlog.go '!sh.codes || ' '' "${named[@]}"
mutant rows-named-room storage/state/memory.go ' && !l.named' '' "${named[@]}"
mutant rows-named-step storage/state/rowlog.go 'sh.inStep, sh.hasNames = false, true' 'sh.hasNames = true' "${named[@]}"
mutant pin-first-seal storage/state/pins.go 'whole := len(a.Only) == 0' 'whole := true' "${rows[@]}"

# shellcheck shell=bash
# The type of a series whose floats have all been erased.
emptied=(./internal/storage/home -run JustIfNoFloatIsLeft)
mutant emptied-unseen storage/state/late.go 's.mayBeEmptied(r) {' 'false {' "${emptied[@]}"
mutant emptied-hollow storage/state/emptied.go '|| n > 0' '|| n < 0' "${emptied[@]}"
mutant emptied-replaced storage/state/replace.go 'e.Emptied != nil' 'false' "${emptied[@]}"
mutant emptied-since storage/state/write.go 's.meetsEmptied(w)' 'false' ./internal/storage/state -run AllShelvedFloats
mutant emptied-refilled storage/state/emptied.go 'return f.Added > e.Checked' 'return false' ./internal/storage/state -run AllShelvedFloats
mutant emptied-waits storage/home/emptied.go 'nil, r.countPromptly)' 'nil, r.svc.countSealed)' ./internal/sim/promises -run AnIntegerThatWaits

# shellcheck shell=bash
# The text of spared values stays within its room.

own_text=(./internal/sim/promises -run SparedTextStaysInItsSlices)

mutant spared-text-room storage/home/spare_room.go 'r.sparedTextLimit() - lasting' '1<<40 - lasting' "${own_text[@]}"
mutant spared-text-passing storage/home/spare_room.go 'r.sparedTextLimit()/3 - passing' '1<<40 - passing' "${own_text[@]}"
mutant spared-text-bestowed storage/home/spare_room.go 'hasText && ' 'hasText && false && ' ./internal/sim/promises -run SparedTextFromElsewhere

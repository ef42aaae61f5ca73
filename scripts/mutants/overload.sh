# shellcheck shell=bash
# Shares among addresses, slow links, and waves of refused writes.
mutant modest-address admission/limiter/demand.go 'm |= byAddress' 'm |= 0' ./internal/admission -run NoChoiceOfNames
mutant gate-address admission/gate/gate.go 'cmp.Compare(a.address.Amount, b.address.Amount), ' '' ./internal/admission -run AddressThatHoldsLeast
mutant address-memory admission/limiter/memory.go 'capacity-capacity/4,' 'capacity,' ./internal/admission -run NamesLeaveMemory

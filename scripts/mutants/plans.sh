# shellcheck shell=bash
# What a gateway makes of its plans and their bills.
mutant plans-dropped gateway/resolve.go '!slices.ContainsFunc(groups, (*groupPlan).dropped)' 'true' ./internal/gateway -run PlanWasDropped

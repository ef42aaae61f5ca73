# shellcheck shell=bash
mutant export-stuck gateway/export.go 'had >= longestListing' 'false' ./internal/gateway -run EverReplies

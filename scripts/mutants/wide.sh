# shellcheck shell=bash
mutant room-for-expired storage/state/spread.go 'reader.T[in.to-1] < keepFrom' 'reader.T[in.to-1] < keepFrom && false' ./internal/storage/home -run ExpiredHistory

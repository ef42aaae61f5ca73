# shellcheck shell=bash
mutant room-after-seal storage/home/shortage.go 'case room.Advanced(receipt):' 'case false:' ./internal/storage/home -run OneWideRequest
mutant room-endless-503 storage/home/shortage.go 'case room.Advanced(receipt):' 'case true:' ./internal/storage/home -run FindsNoRoomEnd
mutant room-for-expired storage/state/spread.go 'reader.T[in.to-1] < keepFrom' 'reader.T[in.to-1] < keepFrom && false' ./internal/storage/home -run ExpiredHistory

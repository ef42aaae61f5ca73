package liveness

//go:generate go tool msgp -file wire.go -o wire_gen.go -io=false -tests=false
//msgp:vartuple Pulse

// Pulse is the heartbeat between two nodes, for all the Raft groups they share.
type Pulse struct {
	Watching  bool  // the sender wants pulses back
	Eager     bool  // and wants them often
	Deaf      bool  // the sender has stopped hearing the receiver
	DiskNanos int64 // how long the sender's log writes take, or how long it has been stuck
	Share     int64 // the bytes of memory that it has for each replica
	Braced    bool  // work is coming that may stop a healthy node for a moment
	Halted    bool  // one of its replicas stands still
	Unused    int64 // keeps the places of the later fields
	Stopping  bool  // it is about to stop, and wants no lead
	Loan      int64 // the percentage by which each replica may pass what Share leaves for its recent points
	NoLead    bool  // it wants none: see Table.HalfCut and Pulses.Sluggish
	LateNanos int64 // by how much its timers are, on average
}

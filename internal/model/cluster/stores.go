package cluster

//msgp:vartuple StoreToken

// StoreToken is a random number that the cluster has drawn for one entry of a store's ledger. See package ledger.
type StoreToken struct {
	Store, Entry, Value uint64
	Landed              bool // the store has confirmed that entry
}

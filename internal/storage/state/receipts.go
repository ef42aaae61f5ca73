package state

import "encoding/binary"

// receipts keeps the outcome of each write until the floor passes it, or memory is short. A flood may have every point refused, so
// they are kept packed.
type receipts struct {
	byID  map[WriteID]*packedReceipt
	order []*packedReceipt

	listed    []*packedReceipt // those with Lists, oldest first
	listBytes int
	replayed  recentReplays
}

// maxListBytes bounds the lists, but for the newest. A write is sent twice only around a change of leader, and
// if its lists are gone by then it fails, which is always safe.
const maxListBytes = 512 << 10

// Forgotten is the Replays of a repeated write whose lists of refusals are gone.
const Forgotten = -1

func (r *Receipt) lists() []*[]uint32 { return []*[]uint32{&r.Conflicts, &r.TooOld, &r.NoRoom} }

// add packs each list as pairs of varints, ended by a zero: the length of a stretch of ordinals, and the gap
// before it.
func (rs *receipts) add(r *Receipt) {
	p := &packedReceipt{ID: r.ID, Index: r.Index, Replays: r.Replays}
	if len(r.Conflicts)+len(r.TooOld)+len(r.NoRoom) > 0 {
		for _, list := range r.lists() {
			for rest, next := *list, uint32(0); len(rest) > 0; {
				n := 1
				for n < len(rest) && rest[n] == rest[n-1]+1 {
					n++
				}
				p.Lists = binary.AppendUvarint(binary.AppendUvarint(p.Lists, uint64(n)), uint64(rest[0]-next))
				rest, next = rest[n:], rest[n-1]+1
			}
			p.Lists = append(p.Lists, 0)
		}
	}
	rs.keep(p)
	rs.replayed.add(r)
}

func (rs *receipts) keep(p *packedReceipt) {
	if rs.byID == nil {
		rs.byID = map[WriteID]*packedReceipt{}
	}
	rs.byID[p.ID] = p
	rs.order = append(rs.order, p)
	if len(p.Lists) > 0 {
		rs.listed, rs.listBytes = append(rs.listed, p), rs.listBytes+len(p.Lists)
	}
	for rs.listBytes > maxListBytes && len(rs.listed) > 1 {
		rs.dropOldestLists()
	}
}

func (rs *receipts) dropOldestLists() {
	p := rs.listed[0]
	rs.listed[0], rs.listed, rs.listBytes = nil, rs.listed[1:], rs.listBytes-len(p.Lists)
	p.Lists, p.Replays = nil, Forgotten
}

// find returns nil for a write that is new.
func (rs *receipts) find(id WriteID) *Receipt {
	p := rs.byID[id]
	if p == nil {
		return nil
	}
	r, data := &Receipt{ID: id, Index: p.Index, Replays: p.Replays}, p.Lists
	read := func() uint32 {
		x, size := binary.Uvarint(data)
		data = data[size:]
		return uint32(x)
	}
	for _, list := range r.lists() {
		for n, next := read(), uint32(0); n > 0; n = read() {
			for next += read(); n > 0; n, next = n-1, next+1 {
				*list = append(*list, next)
			}
		}
	}
	return r
}

func (rs *receipts) forget(floor uint64) {
	for len(rs.order) > 0 && rs.order[0].Index <= floor {
		if len(rs.order[0].Lists) > 0 {
			rs.dropOldestLists()
		}
		delete(rs.byID, rs.order[0].ID)
		rs.order[0], rs.order = nil, rs.order[1:]
	}
}

// MayUndoErasure reports whether a part that has no receipt could have been stored once, and then erased. That
// takes a copy so late that the receipts of the time when it was sent have gone. sent is Write.Sent.
func (c Counters) MayUndoErasure(sent uint64) bool {
	return sent != 0 && sent <= min(max(c.Floor, c.ReceiptFloor), c.LastErasure)
}

// Unsure reports whether a receipt may not say what became of a part: its lists are gone, or its replays may be of an
// earlier copy of the same part.
func (c Counters) Unsure(r *Receipt, sent uint64) bool {
	return r.Replays == Forgotten || r.Replays > 0 && sent != 0 && sent <= c.ReceiptFloor
}

// receiptBytes is the memory of one, without its lists.
const receiptBytes = 128

// ExcessReceipts returns zero if the receipts fit in so many bytes. Otherwise it returns the Tidy.Receipts that frees a quarter of those.
func (s *State) ExcessReceipts(limit int64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	order, most := s.receipts.order, int(limit/receiptBytes)
	if len(order) <= most {
		return 0
	}
	return order[len(order)-1-most*3/4].Index
}

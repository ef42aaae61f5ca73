package transport

import (
	"container/list"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
)

// outbox lets many calls write to one connection.
//
// Whoever finds nobody writing takes the turn, so a quiet connection wakes no other goroutine. A write has
// the small messages that are waiting and one fragment of a large one, and the large ones take turns. A message
// stays where its owner put it until it is written, and can be withdrawn. So a peer that does not read holds
// only the memory of calls that still wait for it.
type outbox struct {
	conn *conn

	mu           sync.Mutex
	small, large list.List                // of *parcel
	waiting      map[uint64]*list.Element // by call ID
	writing      bool                     // stays set after a failure
}

// parcel is a message with fragments left to send.
type parcel struct {
	label
	body []byte
	sent int
}

func (p *parcel) recycle() {
	if p.kind == kindReply { // a request is still its caller's
		buffers.Put(p.body)
	}
}

func newOutbox(c *conn) *outbox { return &outbox{conn: c, waiting: map[uint64]*list.Element{}} }

// post sends a message, and never blocks.
func (o *outbox) post(k kind, id uint64, method string, body []byte) {
	if !o.add(k, id, method, body) {
		return
	}
	if len(body) > copyBytes {
		go o.drain()
		return
	}
	b, _, ok := o.next(false)
	if !ok {
		return
	}
	b, err := o.conn.encrypt(b)
	switch {
	case err != nil:
		o.conn.close()
	case !o.conn.offer(&b):
		go func() {
			if o.conn.finish(b) != nil {
				o.conn.close()
				return
			}
			o.drain()
		}()
	case !o.rest():
		go o.drain()
	}
}

// deliver is post for a goroutine that has nothing else to do. It may stay to write others' messages.
func (o *outbox) deliver(k kind, id uint64, body []byte) {
	if o.add(k, id, "", body) {
		o.drain()
	}
}

// add reports whether the caller has got the turn to write.
func (o *outbox) add(k kind, id uint64, method string, body []byte) (turn bool) {
	p := &parcel{label: label{k, id, method, len(body)}, body: body}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting[id] = o.queueOf(p).PushBack(p)
	turn, o.writing = !o.writing, true
	return turn
}

func (o *outbox) queueOf(p *parcel) *list.List {
	if p.total <= copyBytes {
		return &o.small
	}
	return &o.large
}

// withdraw drops what is left of a call's message, and reports whether the peer will see none of it.
func (o *outbox) withdraw(id uint64) (unseen bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	e := o.waiting[id]
	if e == nil {
		return false
	}
	p := o.remove(e)
	unseen = p.sent == 0
	if unseen { // otherwise a fragment may be in the middle of its write
		p.recycle()
	}
	return unseen
}

func (o *outbox) remove(e *list.Element) *parcel {
	p := parcelAt(e)
	o.queueOf(p).Remove(e)
	delete(o.waiting, p.id)
	return p
}

func parcelAt(e *list.Element) *parcel {
	p, _ := e.Value.(*parcel)
	return p
}

// rest gives up the turn, unless messages are waiting.
func (o *outbox) rest() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writing = o.small.Len()+o.large.Len() > 0
	return !o.writing
}

// drain needs the turn. After a failure it closes the connection, and the reader ends the calls.
func (o *outbox) drain() {
	for {
		b, finished, ok := o.next(true)
		if !ok {
			return
		}
		if o.conn.write(b) != nil {
			o.conn.close()
			return
		}
		if finished != nil {
			finished.recycle()
		}
	}
}

// next takes the next write, or gives up the turn. If the tail is the last fragment of a message, it returns that too.
func (o *outbox) next(withLarge bool) (b burst, finished *parcel, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.small.Len()+o.large.Len() == 0 {
		o.writing = false
		return b, nil, false
	}
	count, size := 0, 0
	for e := o.small.Front(); e != nil && size < fragmentBytes; e = e.Next() {
		count, size = count+1, size+parcelAt(e).headerBytes()+parcelAt(e).total
	}
	large := o.large.Front()
	withLarge = withLarge && large != nil
	if withLarge {
		size += parcelAt(large).headerBytes()
	}
	b.head = buffers.Get(size)[:0]
	for range count {
		p := o.remove(o.small.Front())
		b.head = append(p.appendHeader(b.head, p.total), p.body...)
		o.conn.sent.Add(int64(p.total))
		p.recycle()
	}
	if withLarge {
		p := parcelAt(large)
		b.tail = p.body[p.sent:min(p.sent+fragmentBytes, p.total)]
		b.head = p.appendHeader(b.head, len(b.tail))
		o.conn.sent.Add(int64(len(b.tail)))
		p.sent += len(b.tail)
		if p.sent == p.total {
			finished = o.remove(large)
		} else {
			o.large.MoveToBack(large)
		}
	}
	return b, finished, true
}

package store

import (
	"io"
	"io/fs"
)

// loan is a body that its owner can take back. When a store answers early, net/http may go on reading after the call has
// returned, and so fill a buffer that another transfer has by then.
type loan chan io.Reader // has the body between reads, which may wait and so can hold no lock

func (l loan) Read(p []byte) (int, error) {
	body, lent := <-l
	if !lent {
		return 0, fs.ErrClosed
	}
	defer func() { l <- body }()
	return body.Read(p)
}

// end waits for the read in progress.
func (l loan) end() {
	<-l
	close(l)
}

func newLoan(body io.Reader) loan {
	lent := make(loan, 1)
	lent <- body
	return lent
}

// lend opens a body, which can be read only until use returns.
func lend(body Body, use func(io.Reader) error) error {
	contents, err := body()
	if err != nil {
		return err
	}
	defer contents.Close()
	lent := newLoan(contents)
	defer lent.end()
	return use(lent)
}

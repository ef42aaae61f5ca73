package stitch

// Way is how a Chart copes with unknown anchors. It affects only the cost.
type Way uint8

const (
	// Relay wastes no work, but takes a round for each piece.
	Relay Way = iota
	// OneGuess takes few rounds, and up to twice the work on a signal whose walks do not meet.
	OneGuess
	// TwoGuesses saves a round or two more on a zig-zag, for a tenth more work.
	TwoGuesses
)

// Strategy is a Way and its means.
type Strategy struct {
	Way        Way
	SpareBytes int // what guesses may move, beyond Spec.GuessBytes; it may be negative
	StepBytes  int // what it takes to name a piece's runs, in each step
	// Hulls lets pieces of few buckets send their hulls, unless they send sketches.
	Hulls bool
	// ShortSketches, if positive, lets a series of few pieces send those, unless its buckets have more points than that.
	// Every worker must know them.
	ShortSketches int
	// Margins is how many raw points each piece may send with a sketch, which takes one round for three.
	Margins int
	// Memory, if set, returns bytes that last until the Result has been taken, and hold the picks of several pieces.
	Memory func(size int) []byte
}

// WayFor returns the best Way for a series in so many pieces, in a request of so many series on so many nodes.
func WayFor(pieces, series, nodes int) Way {
	// A round is cheap if each of its calls carries many series.
	switch cheapRounds := series >= 10*nodes; {
	case pieces <= 2 || cheapRounds && pieces <= 3:
		return Relay
	case series <= 4:
		return TwoGuesses
	case pieces > 16 && pieces <= 64: // some series will zig-zag through many; with more, second guesses use up the bytes
		return TwoGuesses
	}
	return OneGuess
}

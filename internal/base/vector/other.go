//go:build !amd64 || purego

package vector

func bestTier() Tier { return Portable }

// Prefetch starts loading b into the processor's cache. It never faults.
func Prefetch([]byte) {}

// Touch starts loading the cache lines at these addresses. It never faults.
func Touch([]uintptr) {}

// Claim starts loading the cache lines at these addresses, in order to write to them. It never faults.
func Claim([]uintptr) {}

// The tier is always Portable here, so nothing calls these.

func unpackAsm([]int64, []byte, *Packing)                        { panic("unreachable") }
func checksumAsm([]byte) uint32                                  { panic("unreachable") }
func momentsAsm([]int64, []float64) (int64, float64, float64)    { panic("unreachable") }
func extremesAsm([]float64) (int, int)                           { panic("unreachable") }
func residualsAsm(*Ramp, *float64, *int64, *float64, int) int    { panic("unreachable") }
func (*Walk) runAsm([]int32) int                                 { panic("unreachable") }
func (*Farthest) findAsm([]int64, []float64, *Line, float64) int { panic("unreachable") }
func listNearAsm(*Farthest, int) int                             { panic("unreachable") }
func indexAsm(*NodeIndex, *byte) bool                            { panic("unreachable") }
func binadeAsm(*float64, int, uint64) (uint64, uint64)           { panic("unreachable") }

func packAsm([]byte, []int64, *Fields) uint64                          { panic("unreachable") }
func decimalsAsm([]int64, []float64, float64, int64, bool) int         { panic("unreachable") }
func singlesAsm([]int64, []float64) int                                { panic("unreachable") }
func spreadsAsm([]int64) (int64, int64, int64, int64)                  { panic("unreachable") }
func ranksAsm(*[RankWindow]int64, int64, int64, int64) (int, int, int) { panic("unreachable") }
func rivalsAsm(*Lead, *int64, *float64, int) int                       { panic("unreachable") }
func guessAsm(*Guesses, *Guess, int) int                               { panic("unreachable") }
func accumulateSmallAsm(*int64, *int32, int) bool                      { panic("unreachable") }
func accumulateAsm(*int64, int)                                        { panic("unreachable") }
func polynomialAsm(*float64, *int32, int, int, []float64)              { panic("unreachable") }

func (*Groups) decodeAsm(*int32, int, []byte, int, int, *Packing, form) int { panic("unreachable") }
func widenAsm([]int64, []int32, *Packing)                                   { panic("unreachable") }
func widenSinglesAsm(*float64, int, *int32)                                 { panic("unreachable") }
func roundToSinglesAsm(*float64, int)                                       { panic("unreachable") }

func packGroupAsm([]byte, []int32, uint)                                        { panic("unreachable") }
func quotientsAsm(*Multiples, *int64, *int64, int) (int64, int64, int64, int64) { panic("unreachable") }
func groupSpreadsAsm(*Spread, *Spread, *int64, int, int64, int64, uint)         { panic("unreachable") }
func coarsenAsm(*float32, *Coarse, int) float32                                 { panic("unreachable") }
func skimAsm(*Skim, *int32, int, float32) int                                   { panic("unreachable") }
func cornersAsm(*int32, *float32, *int, int, int)                               { panic("unreachable") }
func singleExtremesAsm(*int32, int) (int, int)                                  { panic("unreachable") }

func aboutFarthestAsm(*float64, *float64, int, float64, float64) uint64    { panic("unreachable") }
func recordsAsm(*int32, *float64, *float64, int, float64, float64) int     { panic("unreachable") }
func recordsBackAsm(*int32, *float64, *float64, int, float64, float64) int { panic("unreachable") }
func sumFieldsAsm(*int32, int) (int32, int32)                              { panic("unreachable") }
func sumSinglesAsm(*int32, int) (float64, float32)                         { panic("unreachable") }
func largestAsm(*float64, int) uint64                                      { panic("unreachable") }
func splitSumAsm(*float64, int, float64, float64) (float64, float64, bool) { panic("unreachable") }

func elapsedAsm(*float64, *int64, int, int64)                            { panic("unreachable") }
func heightsAsm(_, _ *float64, _ int, _, _ float64) (_, _, _, _ float64) { panic("unreachable") }
func tallyAsm(_, _ *float64, _ int, _ float64) (_, _, _, _ float64)      { panic("unreachable") }
func shiftAsm(_, _ *float64, _ int, _, _ float64) (_, _, _ float64)      { panic("unreachable") }
func missAsm(*Parabola, *float64, int, float64) float64                  { panic("unreachable") }

func quotients256(*Multiples, *int64, *int64, int) (_, _, _, _ int64) { panic("unreachable") }
func groupSpreads256(_, _ *Spread, _ *int64, _ int, _, _ int64)       { panic("unreachable") }

func peel512(_, _ *Path, _ int, _ float64) int { panic("unreachable") }
func peel256(_, _ *Path, _ int, _ float64) int { panic("unreachable") }

func addAsm(_, _, _ *float64, _ int)                  { panic("unreachable") }
func subtractAsm(_, _, _ *float64, _ int)             { panic("unreachable") }
func multiplyAsm(_, _, _ *float64, _ int)             { panic("unreachable") }
func orderAsm(_, _, _ *float64, _ int, _ *[4]float64) { panic("unreachable") }
func leadingAsm(_, _ *float64, _, _ int) int          { panic("unreachable") }
func alternatingAsm(_, _ *int64, _ int) int           { panic("unreachable") }
func interleaveAsm(_, _, _ *int64, _ int)             { panic("unreachable") }

func fromDecimalsAsm(*float64, *int64, int, float64) int { panic("unreachable") }

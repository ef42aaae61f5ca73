package manifest

// These decide where the holders of a merge end its files, so they change only with the format of slices.
const (
	numberBytes, runBytes = 16, 256 // about the most that a point of a number takes, and a run beside its points
	textBytesPerPoint     = 8
)

// Weight is the measure of files and jobs: the points of some runs, and more for the bytes that only long text explains.
func Weight(points, runs, bytes int64) int64 {
	return points + max(0, bytes-numberBytes*points-runBytes*runs)/textBytesPerPoint
}

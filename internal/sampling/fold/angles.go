package fold

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/portable"
)

// direction is the sum of the unit vectors of some angles. Each sine and cosine is rounded by itself, with the same bits on
// every processor, and they are added exactly.
type direction struct{ east, north exact.Total }

// HasAngles reports whether any reducer is MeanAngle.
func (p *Plan) HasAngles() bool { return p.angles }

func (c *cell) direction() *direction {
	if c.angles == nil {
		c.angles = new(direction)
	}
	return c.angles
}

func (d *direction) reset() {
	d.east.Reset()
	d.north.Reset()
}

func (d *direction) add(degrees, scratch []float64) []float64 {
	n := len(degrees)
	scratch = slices.Grow(scratch[:0], 2*n)[:2*n]
	for i, angle := range degrees {
		scratch[i], scratch[n+i] = sinCos(angle)
	}
	d.east.AddAll(scratch[:n])
	d.north.AddAll(scratch[n:])
	return scratch
}

// sinCos first takes away whole quarters of a turn, which is exact in degrees. So 350 and 10 cancel exactly.
func sinCos(degrees float64) (sin, cos float64) {
	if math.Abs(degrees) > 360 {
		degrees = math.Mod(degrees, 360)
	}
	quarters := math.RoundToEven(degrees / 90)
	radians := (degrees - float64(quarters*90)) * (math.Pi / 180)
	sin, cos = portable.Sin(radians), portable.Cos(radians)
	switch int(quarters) & 3 {
	case 1:
		return cos, -sin
	case 2:
		return -sin, -cos
	case 3:
		return -cos, sin
	}
	return sin, cos
}

// degrees returns the angle in [0, 360), or infinity if the sum of so many is no longer than their rounding may have made it.
func (d *direction) degrees(count int64) float64 {
	east, north := d.east.Quotient(1), d.north.Quotient(1)
	if max(math.Abs(east), math.Abs(north)) <= float64(count)*0x1p-51 {
		return math.Inf(1)
	}
	angle := float64(portable.Atan2(east, north) * (180 / math.Pi))
	if angle < 0 {
		angle += 360
	}
	if angle == 360 || angle == 0 { // nor is it -0
		return 0
	}
	return angle
}

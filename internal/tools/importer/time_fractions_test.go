package importer

import (
	"fmt"
	"testing"
)

func TestAFractionOfASecondInItsOwnColumnIsKept(t *testing.T) {
	for headings, want := range map[string]string{
		"sec,nanosec": "000000007", "secs,nsecs": "000000007", "header.stamp.sec,header.stamp.nanosec": "000000007", "seconds,nanos": "000000007",
		"tv_sec,tv_usec": "000007", "sec,micros": "000007", "time_s,time_ms": "007", "sec,milliseconds": "007",
	} {
		expect(t, headings+",v\n1704067200,7,1\n1704067201,0,2\n", Options{}, "v 2024-01-01T00:00:00."+want+"=1 2024-01-01T00:00:01=2")
	}
	for heading, want := range map[string]string{"nanos": "000000007", "time_ns": "000000007", "usec": "000007", "ms": "007"} {
		for _, time := range []string{"1704067200", "2024-01-01 00:00:00"} {
			content := fmt.Sprintf("time,%s,v\n%s,7,1\n", heading, time)
			expect(t, content, Options{}, fmt.Sprintf("!--value-column %q", heading))
			expect(t, content, Options{TimeColumns: []string{"time", heading}}, "v 2024-01-01T00:00:00."+want+"=1")
			expect(t, content, Options{ValueColumns: []string{heading}, SkipColumns: []string{"v"}}, heading+day1+"7")
		}
	}
}

func TestADurationIsNoFractionOfTheTime(t *testing.T) {
	expect(t, "seconds,ms,bytes\n1704067200,7,1\n", Options{}, `!--value-column "ms"`)
	expect(t, "time,ms\n2024-01-01 00:00:00,7\n", Options{}, "ms"+day1+"7")
	expect(t, "time,rtt_usec,v\n2024-01-01 00:00:00,7,1\n", Options{}, "rtt_usec"+day1+"7; v"+day1+"1")
	expect(t, "time,a,us\n2024-01-01 00:00:00,7,1\n", Options{}, "a"+day1+"7; us"+day1+"1")
	expect(t, "time,micros,v\n2024-01-01 00:00:00,1234567,1\n", Options{}, "micros"+day1+"1.234567e+06; v"+day1+"1")
	expect(t, "time,ms,v\n2024-01-01 00:00:00,7.5,1\n", Options{}, "ms"+day1+"7.5; v"+day1+"1")
	expect(t, "time,ms,v\n2024-01-01 00:00:00.000,7,1\n", Options{}, "ms"+day1+"7; v"+day1+"1")
}

func TestOnlySecondsTakeAFraction(t *testing.T) {
	for _, heading := range []string{"msec", "usec"} {
		expect(t, "time,"+heading+",v\n1704067200000,7,1\n", Options{TimeColumns: []string{"time", heading}}, "!cannot read it")
	}
	expect(t, "sec,msec,usec,v\n1704067200,7,8,1\n", Options{}, `!"usec"`)
	late := "sec,usec,v\n" + rowsOf(3000, func(i int) string { return fmt.Sprint(1704067200+i, ",", 1000000*oneIf(i == 2999), ",1") })
	expect(t, late, Options{}, "!does not fit the time")
}

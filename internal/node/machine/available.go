package machine

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// availableMemory returns how much more memory the process could have at the cost of nothing but page cache, on its
// machine and in its cgroups. root is the system's root directory. Only Linux says, and elsewhere it is plenty.
func availableMemory(root fs.FS) int64 {
	available := int64(math.MaxInt64 / 4)
	if kB, ok := number(text(root, "proc/meminfo"), "MemAvailable:"); ok {
		available = kB << 10
	}
	group, ok := field(text(root, "proc/self/cgroup"), "0::")
	for ; ok; group, ok = path.Dir(group), len(group) > 1 {
		dir := path.Join("sys/fs/cgroup", group)
		limit, limited := number(text(root, dir+"/memory.max"), "")
		if !limited {
			continue
		}
		stat := text(root, dir+"/memory.stat")
		used, _ := number(text(root, dir+"/memory.current"), "")
		active, _ := number(stat, "active_file ")
		inactive, _ := number(stat, "inactive_file ")
		available = min(available, limit-used+active+inactive)
	}
	return available
}

// text is empty for a file that cannot be read.
func text(root fs.FS, name string) string {
	data, _ := fs.ReadFile(root, name)
	return string(data)
}

// field returns the rest of the first line that starts with a key.
func field(text, key string) (string, bool) {
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(line, key); ok {
			return strings.TrimSpace(rest), true
		}
	}
	return "", false
}

func number(text, key string) (int64, bool) {
	value, _ := field(text, key)
	n, err := strconv.ParseInt(strings.TrimSuffix(value, " kB"), 10, 64)
	return n, err == nil
}

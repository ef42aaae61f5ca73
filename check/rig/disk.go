package rig

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// files lists a node's files of one kind, by name. It is an error if there are none to harm.
func (n *node) files(pattern string) ([]string, error) {
	paths, err := filepath.Glob(filepath.Join(n.dir, pattern))
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s has no %s", n.name, pattern)
	}
	return paths, err
}

const sliceFiles, logFiles = "slices/*.slice", "log/*.log"

// edit changes a file in place. A file that the node has deleted meanwhile is skipped.
func edit(path string, change func(content []byte)) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err == nil {
		change(content)
		_, err = file.WriteAt(content, 0)
	}
	return errors.Join(err, file.Close())
}

// written returns the length of a file without the zeros that may be reserved at its end.
func written(content []byte) int {
	n := len(content)
	for n > 0 && content[n-1] == 0 {
		n--
	}
	return n
}

func flipBit(random *rand.Rand) func([]byte) {
	return func(content []byte) {
		if n := written(content); n > 0 {
			content[random.IntN(n)] ^= 1 << random.IntN(8)
		}
	}
}

// tear zeroes the last bytes that were written.
func tear(random *rand.Rand) func([]byte) {
	return func(content []byte) { clear(content[max(0, written(content)-1-random.IntN(2000)):]) }
}

// backUp copies a node's directory, which must not change meanwhile.
func (n *node) backUp() error { return os.CopyFS(n.disk+".old", os.DirFS(n.dir)) }

// restore puts that copy back.
func (n *node) restore() error {
	if err := os.RemoveAll(n.dir); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(n.dir, os.DirFS(n.disk+".old")), os.RemoveAll(n.disk+".old"))
}

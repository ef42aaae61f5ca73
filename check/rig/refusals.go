package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

// askInVain sends deletes, prunes and restores that must be refused. Writes wait meanwhile, so afterwards the cluster must
// export the same bytes, and the store must have the same files.
func (s *strike) askInVain() error {
	defer s.Client.HoldWrites()()
	dir, url := filepath.Join(s.opts.Dir, fmt.Sprint("refusals-", s.From)), s.nodes[s.spared[0]].url
	store, all := "file://"+dir, `{__name__=~".+"}`
	if err := s.command(s.ctx, "backup", "--to", store, "--url", url); err != nil {
		return err
	}
	files, err := backupFiles(dir)
	if err != nil {
		return err
	}
	id := fmt.Sprint("refusals-", s.From)
	err = errors.Join(
		s.command(s.ctx, "admin", "delete", "no_such_series", "--id", id, "--yes", "--url", url), // so the images differ
		s.command(s.ctx, "backup", "--to", store, "--url", url),
		damageNewImages(dir, files))
	if err != nil {
		return err
	}
	files, err = backupFiles(dir)
	if err != nil {
		return err
	}
	points, err := s.digestOfAll(url)
	if err != nil {
		return err
	}
	for _, args := range [][]string{
		{"admin", "delete", all, "--id", id, "--yes"},
		{"admin", "delete", all, "--start", "1772323200", "--yes"},
		{"restore", "--from", store},
		{"restore", "--from", store, "--match", all, "--end", ""},
		{"backup", "prune", "--to", store, "--keep", "1", "--yes"},
	} {
		if s.command(s.ctx, append(args, "--url", url)...) == nil {
			return fmt.Errorf("%q was not refused", args)
		}
	}
	filesNow, badStore := backupFiles(dir)
	pointsNow, badExport := s.digestOfAll(url)
	if badStore != nil || badExport != nil || !maps.Equal(files, filesNow) || points != pointsNow {
		return errors.Join(badStore, badExport, fmt.Errorf("a refused request has changed the cluster, or the store in %s", dir))
	}
	return os.RemoveAll(dir)
}

// backupFiles returns the sizes of a store's catalogues, images and slices.
func backupFiles(dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, part := range []string{"backups", "data"} {
		err := filepath.Walk(filepath.Join(dir, part), func(path string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				sizes[path] = info.Size()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return sizes, nil
}

func damageNewImages(dir string, old map[string]int64) error {
	files, err := backupFiles(dir)
	for path, size := range files {
		if _, shared := old[path]; !shared && strings.HasSuffix(path, ".image") {
			err = errors.Join(err, os.WriteFile(path, make([]byte, size), 0o600))
		}
	}
	return err
}

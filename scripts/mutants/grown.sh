# shellcheck shell=bash
mutant grown-under-older membership/directory.go 'saved.WasAlone = control.MayHaveBeenAlone(b.topology, id)' '' ./internal/membership -run MayHaveBeenAlone

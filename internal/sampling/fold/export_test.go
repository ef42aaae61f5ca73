package fold

// JudgeLocal is a Judge's work for series that are at hand.
func JudgeLocal(p *Plan, all []Series) (Verdict, error) { return collectLocal(p, all).Verdict() }

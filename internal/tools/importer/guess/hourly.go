package guess

import "regexp"

// Several languages have one word for "hourly" and for a clock's time. It means the first after a noun for data that it agrees with.
const (
	dataNoun = `rapport|relevé|bilan|historique|suivi|export|journal|profil|pas|cumul|moyenne|mesure|production|consommation|puissance|énergie|courbe|série|débit|` +
		`informe|reporte|registro|resumen|promedio|consumo|precio|perfil|balance|histórico|dato|valor|caudal|` +
		`relatório|registo|resumo|preço|balanço|rapporto|report|riepilogo|profilo|prezzo|valore|andamento|bilancio|storico`
	dataNouns = `donn[ée]es|valeurs|rapports|relev[ée]s|mesures|moyennes|observations|prévisions|statistiques|températures|consommations|séries|prix|` +
		`datos|valores|registros|promedios|consumos|precios|informes|dados|registos|preços|relatórios|dati|valori|consumi|prezzi|profili|rilevamenti`
	dataKind = `( (m[ée]t[ée]o\pL*|clim\pL*|m[eé]di\pL*|moyen\pL*|brut\pL*|scada))?`
)

var (
	hourly = regexp.MustCompile(`(?i)(^|\PL)((` + dataNoun + `)` + dataKind + ` (horaire|hor[aá]rio|orario)|(` + dataNouns + `)` + dataKind +
		` (horaires|hor[aá]rios|orari)|(per|elk|ieder|half) uur|(ogni|per) ora)($|\PL)`)
	// whoseClock matches what makes such a word a clock's after all.
	whoseClock = regexp.MustCompile(`(?i)(^|\PL)(` + localWords + `|locales|locali|locais|locaux|peninsular|of+icial|ufficiale|l[ée]gale?|solare?|canario|` +
		`[ée]té|hiver|verano|invierno|verão|inverno|estivo|invernale|` +
		`(horaire|h?or[aá]rio) (fran[cç]ais|español|europeo|europeu|italiano|português|brasileiro|chileno|argentino|mexicano|colombiano|peruano|central))($|\PL)`)
	// solarPlant has a word that would otherwise name the sun's clock.
	solarPlant = regexp.MustCompile(`(?i)(planta|parque|usina|impianto|parco|energ[ií]a|radiaci[oó]n|radiação|radiazione|producci[oó]n) solare?`)
)

// withoutHourly returns a remark less the phrases that say that its data is hourly.
func withoutHourly(text string) string {
	if whoseClock.MatchString(solarPlant.ReplaceAllString(text, " ")) {
		return text
	}
	return hourly.ReplaceAllString(text, "$1 ")
}

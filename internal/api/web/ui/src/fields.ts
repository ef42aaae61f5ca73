// What the cluster has been told about fields: how long their values hold, and their units.
import { callJSON, refusedAs } from "./api";
import { formatLimit, type Limit, parseLimit } from "./holds";

/** By the field's name. */
export type StoredFields = Map<string, { hold?: Limit; unit?: string }>;

export async function fetchStoredFields(): Promise<StoredFields> {
  type Listing = { fields: { name: string; hold?: string; unit?: string }[] };
  try {
    const { fields } = await callJSON<Listing>("GET", "fields");
    return new Map(fields.map(({ name, hold, unit }) => [name, { hold: hold ? parseLimit(hold) : undefined, unit }]));
  } catch (error) {
    // A node of the release before has no such route. While one runs, nothing can be stored.
    if (refusedAs(error, "not_found")) return new Map();
    throw error;
  }
}

/** Stores holds by their fields' names, and reports whether the user may. */
export async function storeHolds(holds: Map<string, Limit>): Promise<boolean> {
  const fields = [...holds].map(([name, limit]) => ({ name, hold: formatLimit(limit) }));
  try {
    await callJSON("POST", "admin/fields", { fields });
    return true;
  } catch (error) {
    if (refusedAs(error, "forbidden")) return false;
    throw error;
  }
}

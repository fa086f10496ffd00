// The cluster that the test has started.
import { execFileSync } from "node:child_process";

export const nodes = process.env.SNAPDEX_HTTP.split(",").map((address) => `http://${address}`);
export const key = process.env.SNAPDEX_SEARCH_KEY;

export function sql(statements) {
  return execFileSync("psql", ["-XAt", "-d", process.env.SNAPDEX_SQL, "-c", statements], { encoding: "utf8" });
}

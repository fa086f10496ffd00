// The parts of the nodes' replies that the console reads.

export type Health = "green" | "yellow" | "red";

export interface Status {
  cluster: string;
  health: Health;
  problems: { health: Health; message: string }[];
  stores: Member[];
  nodes: Member[];
  indexes: Index[];
  moves: { index: string | null; shard: number | null; stage: string; from: string | null; to: string | null }[];
  snapshots: Snapshot[];
  cleanup: { automatic: boolean; held_by: Snapshot | null } | null;
}

export interface Group {
  leading: boolean;
  voting: boolean;
}

export interface Member {
  name: string;
  address: string;
  http?: string;
  up: boolean;
  group: Group | null;
  disk: { free_bytes: number } | null;
  zone?: string;
  state?: string;
}

export interface Index {
  name: string;
  build: { rows: number; scanned: number } | null;
  shards: { number: number; health: Health; replicas: Replica[] }[];
}

export interface Replica {
  node: string;
  lag: number | null;
  report: ReplicaReport | null;
}

export interface ReplicaReport {
  group: Group;
  ready: boolean;
  failed: boolean;
  live_versions: number;
  pinned_versions: number;
  unresolved_versions: number;
  disk_bytes: number;
}

export interface Snapshot {
  position: number;
  holder: string;
  age_seconds: number;
}

export interface Mapping {
  _source?: { enabled?: boolean };
  type?: string;
  index?: boolean;
  doc_values?: boolean;
  properties?: Record<string, Mapping>;
  fields?: Record<string, Mapping>;
}

export interface Hit {
  _id: string;
  _source?: Record<string, any>;
  highlight?: Record<string, string[]>;
}

export interface Bucket {
  key: string | number;
  key_as_string?: string;
  doc_count: number;
}

/** Each kind of aggregation has only some of these. `values` and `mean` are names of sub-aggregations. */
export interface Aggregation {
  doc_count: number;
  value: number | null;
  buckets: Bucket[];
  values: Aggregation;
  mean: Aggregation;
}

export interface SearchResponse {
  took: number;
  hits: { total: { value: number }; hits: Hit[] };
  aggregations: Record<string, Aggregation>;
}

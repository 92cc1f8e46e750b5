import type { HawserError } from './errors.js';

/** A file's path, or its contents. A file is read again when it changes. */
export type Source = string | { text: string };

export interface ConnectOptions {
  /** From `hawser credential create --out`. Without it and without `nodes`, the variable HAWSER_PROFILE names it. */
  profile?: Source;
  /** Addresses such as `https://db1.example.net:7402`, in place of the profile's seeds. */
  nodes?: readonly string[];
  /** In place of the profile's key. */
  key?: string;
  /** `ca.pem`, or the issuer of your own certificates, in place of the profile's roots. With neither, Node's roots. */
  ca?: Source;
  /** Whether to use all of the cluster's nodes. The default is true; turn it off behind a proxy. */
  discover?: boolean;
  /** How long a call keeps trying. The default is 10,000. */
  timeoutMs?: number;
}

/** For the calls that go on until they are stopped. */
export interface LoopOptions {
  /** Ends the loop, without an error. */
  signal?: AbortSignal | undefined;
  /** Hears of each failure that the loop waits out. */
  onTrouble?: ((error: HawserError) => void) | undefined;
}

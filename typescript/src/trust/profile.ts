import { X509Certificate } from 'node:crypto';
import { HawserError, messageOf } from '../errors.js';

/** What an HTTPS caller needs of a profile. */
export interface Profile {
  key: string;
  /** The seeds' HTTPS addresses. */
  nodes: string[];
  /** The certificates of the authorities that are not retired, as PEM. */
  roots: string[];
  /** The lowest authority that is not retired. */
  authorityFloor: number;
  /** By node, the rank of its lowest key that is not retired. */
  keyFloors: Map<number, number>;
}

const SETTING = /^([a-z-]+)\s*=\s*(?:(["'])(.*?)\2(?:\s*#.*)?|(.*))$/;
const NAMES = [
  'cluster',
  'seeds',
  'key',
  'trust',
  'certificate',
  'certificate-key',
  'authority',
  'directory-version',
  'authority-floor',
  'directory-generation',
  'routes-version',
  'shard-signers',
  'key-floor',
  'authority-key',
  'directory-members',
];

/** Errors name the source and the line, and never quote a value, which may be a secret. */
export function parseProfile(source: string, text: string): Profile {
  const refuse = (cause: string) => new HawserError('bad_settings', `${source}: ${cause}`);
  const settings = text.split(/\r\n?|\n/).flatMap((raw, index) => {
    const line = raw.trim();
    if (line === '' || line.startsWith('#')) return [];
    const [, name = '', , quoted, plain = ''] = SETTING.exec(line) ?? [];
    if (!NAMES.includes(name)) throw refuse(`line ${index + 1} is no setting of a profile; is it one, saved as UTF-8?`);
    return { name, value: quoted ?? plain.replace(/(^|\s)#.*/, '').trim(), line: index + 1 };
  });
  const all = <T>(name: string, read: (value: string) => T): T[] =>
    settings
      .filter((setting) => setting.name === name)
      .map(({ value, line }) => {
        try {
          return read(value);
        } catch (error) {
          throw refuse(`line ${line} has a bad ${name}: ${messageOf(error)}`);
        }
      });
  const timesSet = (name: string) => all(name, String).length;

  // The members come last, so a file that was cut short among its retirements lacks them.
  const missing = [
    'seeds',
    'key',
    'trust',
    'certificate-key',
    ...(timesSet('directory-version') ? ['directory-members'] : []),
  ].find((name) => !timesSet(name));
  if (missing) throw refuse(`the setting "${missing}" is missing`);
  const repeated = ['seeds', 'key', 'authority-floor'].find((name) => timesSet(name) > 1);
  if (repeated) throw refuse(`the setting "${repeated}" is given twice`);

  const authorityFloor = all('authority-floor', wholeNumber)[0] ?? 0;
  return {
    key: all('key', String).join(),
    nodes: all('seeds', (seeds) =>
      seeds
        .split(/\s*,\s*/)
        .filter(Boolean)
        .map(httpsAddress),
    ).flat(),
    roots: all('trust', (value) => new X509Certificate(Buffer.from(value, 'base64')))
      .filter((root) => Number(/^CN=Hawser authority (\d+)$/m.exec(root.subject)?.[1] ?? 0) >= authorityFloor)
      .map(String),
    authorityFloor,
    keyFloors: new Map(all('key-floor', keyFloor)),
  };
}

/** A seed is a node's client port, which its HTTPS port follows. */
function httpsAddress(seed: string): string {
  const [, host, port] = /^([^\s/@]+):(\d+)$/.exec(seed) ?? [];
  if (host === undefined) throw new Error('expected host:port');
  return `https://${host}:${Number(port) + 1}`;
}

function keyFloor(value: string): [number, number] {
  const [node = '', rank = ''] = value.split(/ +/);
  return [wholeNumber(node), rank === 'removed' ? Infinity : wholeNumber(rank)];
}

function wholeNumber(value: string): number {
  if (!/^\d+$/.test(value)) throw new Error('expected a number');
  return Number(value);
}

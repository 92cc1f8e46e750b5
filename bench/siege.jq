# One line from the report of a load in which quiet spells and $volleys volleys, of $length seconds each, took turns.
def mean: add / length;
[range(2 * $volleys + 1) as $spell | .timeline[$spell * $length:($spell + 1) * $length] | map(.appends) | mean] as $spells
# Each volley is compared with the spells on both sides of it, so that a drift cancels out.
| ([range($volleys) | $spells[2 * .], $spells[2 * . + 2]] | mean) as $quiet
| ([range($volleys) | $spells[2 * . + 1]] | mean) as $attacked
| [
  "\($name):\($offered)",
  "lost \((1 - $attacked / $quiet) * 1000 | round / 10)%",
  "served \($quiet | round)/s, and \($attacked | round)/s under \($sent / $volleys / $length | round)/s",
  (select($quiet > 0.95 * $offered) | "NOT SATURATED"),
  "sent \($sent) refused \($refused)",
  "elections \(.elections)",
  "lag \(.generator_lag_ms | round)",
  "thousands by spell \($spells | map(. / 1000 | round) | join(","))"
] | join(" ")

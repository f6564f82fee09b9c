"""From FIRST_SEED on, any ten seeds in a row play every kind of run."""

from random import Random

from .lost_oks import OK_EXTRAS
from .owners import OWNER_EXTRAS

FIRST_SEED = 12100
FIRST_SEED_WITH_LOOKUPS = 13000
FIRST_SEED_WITH_NOTIFICATIONS = 14000
FIRST_SEED_WITH_MODERATION = 15000
FIRST_SEED_WITH_CHECKPOINTS = 16000
# Their hand-made clients show no pass, so relays with a full common share would take nothing from them.
NEED_OPEN_RELAYS = ("former-staff", "hostile-staff", "flooding-staff", "replays")


def choose(seed: int, drawn: list[str], has_brokers: bool) -> list[str]:
    """The seed's extras, given those that it has drawn."""
    if seed < FIRST_SEED:
        return drawn
    plan = Random(f"kinds {seed}")
    lost_oks = [name for name, share in OK_EXTRAS.items() if plan.random() < share]
    match seed % 10:
        case 0 | 5:
            drawn = [*plan.choices(list(OWNER_EXTRAS), list(OWNER_EXTRAS.values())), "pretenders"]
        case 1 | 6:
            drawn = [*(name for name in drawn if name not in NEED_OPEN_RELAYS), "quotas"]
        case 3:
            drawn = ["member-roles"] + ["lanes"] * (seed >= FIRST_SEED_WITH_CHECKPOINTS)
        case 7 if has_brokers:
            drawn = [*(name for name in drawn if name != "aged"), "cluster"]
        case 2 | 7 | 9 if seed >= FIRST_SEED_WITH_CHECKPOINTS:
            # Hostile staff can spoil checkpoints, and `aged` would make the log longer than one page of `audit`.
            drawn = [name for name in drawn if name not in (*NEED_OPEN_RELAYS, "aged")]
            drawn += ["long-log", "lanes" if seed % 10 == 7 else "checkpoints"]
        case 4 | 8 if seed >= FIRST_SEED_WITH_CHECKPOINTS:
            # Everyone is a newcomer here, so nobody could begin a conversation.
            drawn = [*(name for name in drawn if name != "direct"), "newcomers", "report-flood"]
    drawn = drawn + ["notifications"] * (seed >= FIRST_SEED_WITH_NOTIFICATIONS)
    drawn = drawn + (["reports"] + ["filters"] * ("quotas" not in drawn)) * (seed >= FIRST_SEED_WITH_MODERATION)
    return drawn + lost_oks + ["lookups"] * (seed >= FIRST_SEED_WITH_LOOKUPS)

"""Applies each unsafe shortcut to a copy of src/session and verifies that its test fails.

Usage: python3 tests/session/check_mutations.py
"""

import pathlib
import shutil
import subprocess
import sys
import tempfile

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]

# Maps a GoogleTest filter to its replacements: (file name, original text, mutated text).
MUTATIONS = {
    "UnsafeShortcutTest.WaitsForTheLeaseOfAnUnreachableHolder": [
        ("registrar_requests.cpp", "end() && !awaits_revocation(key, found->second)", "end()"),
    ],
    "UnsafeShortcutTest.WaitsForEveryEarlierHolder": [
        (
            "registrar_requests.cpp",
            "leases_.add_refusal(edge, request_id, reason);",
            "leases_.add_refusal(edge, request_id, reason);"
            "table_.find_entry(key)->last_start_nonce = 1;",
        ),
        (
            "registrar_requests.cpp",
            "end() && !awaits_revocation(key, found->second)",
            "end() && (!awaits_revocation(key, found->second)"
            " || table_.find_entry(key)->last_start_nonce == 1)",
        ),
    ],
    "UnsafeShortcutTest.WaitsForAnotherBroadcastDespiteClosedAttempts": [
        ("registrar_requests.cpp", " && is_same_broadcast(*lowest_epoch, holder.epoch)", ""),
    ],
    "UnsafeShortcutTest.CarriesRevocationsInEveryRenewal": [
        ("registrar_channel.cpp", "applied_revocation_count_ >= renewal.revocation_count()", "1"),
        (
            "lease_table.cpp",
            "*renewal.add_revocations() = lease.revocations[index].refusal;",
            "*renewal.add_revocations() = std::exchange(lease.revocations[index].refusal, {});"
            "if (!renewal.revocations(index - offset).request_id())"
            " { renewal.clear_revocations(); break; }",
        ),
    ],
    "UnsafeShortcutTest.TimesTheLeaseFromTheHeartbeat": [
        (
            "claimant.cpp",
            "channel->apply_renewal(renewal,",
            "auto shifted = renewal; shifted.set_lease_expiry_us(renewal.lease_expiry_us()"
            " - renewal.heartbeat_time_us() + now.time_since_epoch().count());"
            "channel->apply_renewal(shifted,",
        ),
    ],
    "GenerationTest.SimultaneousTicketsHaveDistinctGenerations": [
        ("claimant.cpp", "levels[index] == generation", "levels[index] >= generation"),
    ],
    "UnsafeShortcutTest.DoesNotTrustItsDisk": [
        ("recovery.cpp", "return has_started_ &&", "return has_started_ ||"),
    ],
    "UnsafeShortcutTest.DoesNotCountItsDiskInTheRecoveryQuorum": [
        ("recovery.cpp", "(recovered_count,", "(recovered_count + 1,"),
    ],
    "UnsafeShortcutTest.StaysSilentAfterBoot": [
        ("registrar.cpp", "now + context_.config.boot_silence", "now"),
    ],
    "UnsafeShortcutTest.CatchesUpOnlyAfterTheSilence": [
        ("recovery.cpp", "= start_time}", "= start_time - context.config.boot_silence}"),
    ],
    "UnsafeShortcutTest.DiscardsVotesWhenARegistrarReboots": [
        (
            "claimant.cpp",
            "std::exchange(requests_.at(id).levels[member_index], 0) != 0",
            "requests_.at(id).levels[member_index] == 0",
        ),
    ],
    "UnsafeShortcutTest.AllowsForClockDrift": [
        ("lease_table.cpp", "config.lease_wait_factor", "1.0"),
    ],
    "UnsafeShortcutTest.ReservesTheGenerationOfATicketAtAQuorum": [
        ("claimant.cpp", "member_count >= get_quorum_size(cell.spec)", "generation > 3"),
    ],
    "*.ResetsTheCellOnceEveryNodeHasAnswered/*": [
        ("cold_start.cpp", "!survey_.has_all_answers()", "false"),
    ],
    "*.ResetOutlastsTheMembersThatMadeIt/*": [
        ("session_context.cpp", "get_void_generation(cell.region)", "0"),
    ],
    "*.RepeatsNoGenerationAfterAnUndeclaredRestoreOfEveryNode": [
        ("cold_start.cpp", "!has_reset_cell_ && (highest", "false && (highest"),
    ],
    "*.RefusesEveryTicketAfterEveryDiskHasBeenErased": [
        ("registrar_requests.cpp", "claim.requires_reservation()", "false"),
    ],
    "*.KeepsOneLeaseHolderAfterLostQuorums": [
        ("entry_table.cpp", "next_counter_ = first_counter_;", "next_counter_.reset();"),
    ],
    "*.ResetsItsCellWhenALateWitnessShowsARollback": [
        ("registrar_recovery.cpp", "cold_start_->try_reset_sole_member()", "false"),
    ],
    "SoleMemberTest.WaitsForAnotherNodeAfterEveryBoot": [
        ("cold_start.cpp", " && !awaits_first_answer()", ""),
    ],
    "*.WaitsForTheLeaseOfAHolderThatGetsNoRevocation/*": [
        ("registrar_recovery.cpp", "return !leases_.is_blocked(key);", "return true;"),
    ],
}


def run_test(directory, test_name):
    """Build the copy in directory and return True if the test passes."""
    build = ["cmake", "--build", "--preset", "release", "--target", "session_tests"]
    subprocess.run(build, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    binary = directory / "build/release/bin/session_tests"
    result = subprocess.run([binary, f"--gtest_filter={test_name}"], stdout=subprocess.DEVNULL)
    return result.returncode == 0


def is_mutation_detected(directory, test_name):
    originals = {}
    for file_name, original_text, mutated_text in MUTATIONS[test_name]:
        path = directory / "src/session" / file_name
        text = path.read_text()
        assert text.count(original_text) == 1, f"{file_name} must contain {original_text!r} once"
        originals.setdefault(path, text)
        path.write_text(text.replace(original_text, mutated_text))
    is_detected = not run_test(directory, test_name)
    for path, text in originals.items():
        path.write_text(text)
    print("detected  " if is_detected else "UNDETECTED", test_name, flush=True)
    return is_detected


def main():
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = pathlib.Path(temporary_directory) / "zephyr"
        shutil.copytree(SOURCE_DIRECTORY, directory, ignore=shutil.ignore_patterns("build", ".git"))
        configure = ["cmake", "--preset", "release"]
        subprocess.run(configure, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        assert run_test(directory, ":".join(MUTATIONS)), "a test fails without a mutation"
        results = [is_mutation_detected(directory, test_name) for test_name in MUTATIONS]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

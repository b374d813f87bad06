"""A scripted feeder for examples/feeder, with gateways that use the manual's --feedback."""
from clients import *

FAULT_SIGNAL, SWITCHES, INTERMEDIATE, OPEN, CLOSED = 510, (501, 502, 503), 0, 1, 2


class Feeder:
    def __init__(self, cell, server, substation, name, travel_s=0.3, is_stuck=False, is_buffered=True, interrogation_s=0,
                 reports_travel=False, has_standby=False):
        self.cell, self.server, self.substation, self.name = cell, server, substation, name
        self.travel_s, self.is_stuck, self.interrogation_s, self.reports_travel = travel_s, is_stuck, interrogation_s, reports_travel
        self.port = BASE_PORT + 100 + substation
        self.process_image = {FAULT_SIGNAL: 0, **dict.fromkeys(SWITCHES, CLOSED)}
        self.breaker_command_event = threading.Event()
        self.fault_time = time.monotonic()
        self.outstation = start_outstation(self.port)
        self.outstation.stops_previous_link, self.outstation.buffers_events = True, is_buffered
        self.outstation.create_interrogation_data = lambda: [self.encode_signal(), self.encode_positions()]
        self.outstation.respond_to_request = self.respond_to_request
        gateway = self.start_gateway("active")
        if has_standby:
            self.wait_for_log("active", "interrogation complete", 1)
            self.start_gateway("standby")
            self.wait_for_log("standby", "standing by", 1)
        self.wait_for_log("active", "interrogation complete", 2)
        time.sleep(3)
        self.gateway_pids = list_process_trees([gateway.pid])

    def wait_for_log(self, suffix, text, count):
        if not wait_until(lambda: (self.cell.directory / f"{self.name}-{suffix}.log").read_text().count(text) >= count, 120):
            raise HarnessError(f"gateway={self.name}-{suffix} has not logged {text=}")

    def start_gateway(self, suffix):
        return self.cell.spawn(f"{self.name}-{suffix}.log", "gateway", "--bundle", copy_bundle(self.cell, f"substation-{self.substation}"),
                               "--outstation", f"127.0.0.1:{self.port}", "--alarm", "500-599", "--confirmations", "single", "--allow-late-commands",
                               "--feedback", "2001=501,2002=502,2003=503", "--spool", self.cell.directory / f"{self.name}-{suffix}-spool")

    def signal_gateway(self, signal_number):
        send_signal(self.gateway_pids, signal_number)

    def encode_positions(self):
        return encode_asdu(TYPE_DOUBLE, INTERROGATED, [(address, bytes([self.process_image[address]])) for address in SWITCHES])

    def encode_signal(self):
        return encode_asdu(TYPE_SINGLE, INTERROGATED, [(FAULT_SIGNAL, bytes([self.process_image[FAULT_SIGNAL]]))])

    def set_point(self, address, value):
        self.process_image[address] = value
        self.outstation.queue_events(encode_event(TYPE_SINGLE_TAGGED if address == FAULT_SIGNAL else TYPE_DOUBLE_TAGGED, address, value))

    def finish_interrogation(self, request):
        with self.outstation.lock:
            for link in self.outstation.get_started_links():
                link.responses.extend([self.encode_positions(), replace_cause(request, TERMINATION)])

    def respond_to_request(self, request):
        if is_command(request):
            address = int.from_bytes(request[6:9], "little")
            log(f"{self.name}: after_s={time.monotonic() - self.fault_time:.1f} the outstation gets {address=} state={request[9]} with {self.process_image}")
            if address - 1500 in SWITCHES and self.process_image[address - 1500] != request[9] & 3 and not (self.is_stuck and address == 2003):
                if self.reports_travel:
                    self.set_point(address - 1500, INTERMEDIATE)
                threading.Timer(self.travel_s, self.set_point, (address - 1500, request[9] & 3)).start()
            if address == 2003:
                self.breaker_command_event.set()
        elif request[0] == TYPE_INTERROGATION and self.interrogation_s and self.process_image[FAULT_SIGNAL]:
            threading.Timer(self.interrogation_s, self.finish_interrogation, (request,)).start()
            return [replace_cause(request, CONFIRMATION), self.encode_signal()]
        return self.outstation.create_standard_responses(request)

    def raise_fault(self, delay_s):
        """Returns delay_s after the breaker's command."""
        self.fault_time = time.monotonic()
        self.set_point(FAULT_SIGNAL, 1)
        if not self.breaker_command_event.wait(15):
            raise HarnessError(f"feeder={self.name} got no command for the breaker")
        time.sleep(delay_s)

    def sleep_until(self, after_fault_s):
        time.sleep(max(0, self.fault_time + after_fault_s - time.monotonic()))

    def send_request(self, path, body=None, method=None):
        return self.server.send_request(f"substations/{self.substation}/{path}", body, method, {"Idempotency-Key": f"k{time.monotonic_ns()}"})

    def list_commands(self):
        commands = []
        while (response := self.send_request(f"commands/{len(commands) + 1}"))[0] == 200:
            commands.append(response[1])
        return commands

    def report_commands(self):
        """Returns the addresses that the outstation has executed."""
        status = self.cell.capture("call", "--dir", self.cell.fleet, "--timeout", 30, "query", f"status {self.substation}").stdout.strip()
        delays_s = [(int.from_bytes(asdu[6:9], "little"), round(at - self.fault_time, 1)) for at, _, asdu in self.outstation.get_commands()]
        log(f"RESULT {self.name}: {status=} {delays_s=} {self.process_image}" + "".join(f"\n    {json.dumps(each)[:520]}" for each in self.list_commands()))
        return [address for address, _ in delays_s]


def run_feeder_scenarios(scenarios):
    """Each scenario gets a factory of its Feeder, and returns whether the promise is broken. SCENARIOS selects some by name."""
    names = os.environ.get("SCENARIOS", "").split()
    scenarios = {name: scenario for name, scenario in scenarios.items() if not names or name in names}

    def check_feeders(cell):
        cell.install_cell(os.environ.get("FEEDER_JAR", cell.checkout / "examples/feeder/target/feeder.jar"),
                          groups=1, shards=1, substations=len(scenarios), consoles=2)
        server = Server(cell, "console-1", BASE_PORT + 190)
        log("ready")

        def run_one(index, name):
            return scenarios[name](lambda **options: Feeder(cell, server, index, name, **options))

        with ThreadPoolExecutor(len(scenarios)) as executor:
            futures = {name: executor.submit(run_one, index, name) for index, name in enumerate(scenarios)}
        failed_scenarios = [name for name, future in futures.items() if future.result()]
        return bool(failed_scenarios), f"{failed_scenarios=}"

    run_scenario(check_feeders)

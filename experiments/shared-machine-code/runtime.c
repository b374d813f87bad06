// The C functions that the image and the JDK's shared libraries expect from a GraalVM distribution.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sched.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "amd64cpufeatures.h"

// Reports x86-64-v3 with AES and CLMUL, which the image is compiled for, without a check.
void determineCPUFeatures(CPUFeatures *cpu) {
  cpu->fCX8 = cpu->fCMOV = cpu->fFXSR = cpu->fMMX = cpu->fSSE = cpu->fSSE2 = cpu->fSSE3 = 1;
  cpu->fSSSE3 = cpu->fSSE4_1 = cpu->fSSE4_2 = cpu->fPOPCNT = cpu->fLZCNT = cpu->fAVX = 1;
  cpu->fAVX2 = cpu->fBMI1 = cpu->fBMI2 = cpu->fFMA = cpu->fAES = cpu->fCLMUL = 1;
}
int checkCPUFeatures(char *mask) { return 0; }
int checkCPUFeaturesOrExit(char *mask, char *message) { return 0; }
char **getEnviron(void) { return environ; }
char *SVM_FindJavaTZmd(const char *mappings, int length) { return strdup("UTC"); }

int JVM_ActiveProcessorCount(void) {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof cpus, &cpus) ? 1 : CPU_COUNT(&cpus);
}
void *JVM_FindLibraryEntry(void *library, const char *name) { return dlsym(library, name); }
char *JVM_NativePath(char *path) { return path; }
int JVM_IsStaticallyLinked(void) { return 0; }
void JVM_BeforeHalt(void) {}
void JVM_Halt(int status) { _exit(status); }

static long read_clock_nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}
long JVM_NanoTime(void) { return read_clock_nanos(CLOCK_MONOTONIC); }
long JVM_CurrentTimeMillis(void) { return read_clock_nanos(CLOCK_REALTIME) / 1000000; }
long JVM_GetNanoTimeAdjustment(void *env, void *type, long offset_seconds) {
  return read_clock_nanos(CLOCK_REALTIME) - offset_seconds * 1000000000L;
}

int jio_vsnprintf(char *buffer, size_t size, const char *format, va_list arguments) {
  int length = vsnprintf(buffer, size, format, arguments);
  return (size_t)length < size ? length : -1;
}
int jio_vfprintf(FILE *file, const char *format, va_list arguments) {
  return vfprintf(file, format, arguments);
}

int Java_com_oracle_svm_hosted_ProgressReporterCHelper_getTerminalWindowColumns0(void) { return 120; }
long Java_com_oracle_svm_hosted_ProgressReporterCHelper_getPeakRSS0(void) { return -1; }

void initialize(void) {}
int getThreadId(void) { return gettid(); }
long getThreadUserTimeSlow(int thread_id) { return -1; }
int openSII(const char *path, int flags, int mode) { return open(path, flags, mode); }
int openatISII(int directory, const char *path, int flags, int mode) {
  return openat(directory, path, flags, mode);
}
int fprintfSD(FILE *file, const char *format, char *text, int number) {
  return fprintf(file, format, text, number);
}
void *mremapP(void *address, size_t size, size_t new_size, int flags, void *new_address) {
  return mremap(address, size, new_size, flags, new_address);
}

// The image initializes each library under the name that its static build would export.
#define JNI_VERSION_1_8 0x10008
static int initialize_library(const char *file_name, void *vm) {
  int (*on_load)(void *, void *) = dlsym(dlopen(file_name, RTLD_NOW), "JNI_OnLoad");
  if (on_load) on_load(vm, NULL);
  return JNI_VERSION_1_8;
}
int JNI_OnLoad_net(void *vm) { return initialize_library("libnet.so", vm); }
int JNI_OnLoad_nio(void *vm) { return initialize_library("libnio.so", vm); }
int JNI_OnLoad_java(void) { return JNI_VERSION_1_8; }
int JNI_OnLoad_zip(void) { return JNI_VERSION_1_8; }
int JNI_OnLoad_extnet(void) { return JNI_VERSION_1_8; }
int JNI_OnLoad_management_ext(void) { return JNI_VERSION_1_8; }

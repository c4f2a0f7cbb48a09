#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/prctl.h>
// V="a,b,..": node N of each role gets item N. h: huge heap. t: huge private text. /path: run that binary. K=V: set that.
static int heap,one;
int sched_getaffinity(int p,size_t n,void*m){memset(m,0,n);if(one)*(char*)m=16;else syscall(SYS_sched_getaffinity,p,n,m);return 0;}
int prctl(int o,...){__builtin_va_list v;__builtin_va_start(v,o);long a[4];for(int i=0;i<4;i++)a[i]=__builtin_va_arg(v,long);
 if(o==PR_SET_THP_DISABLE&&heap)a[0]=0;return syscall(SYS_prctl,o,a[0],a[1],a[2],a[3]);}
static void*late(void*_){long a,b=0;while(b<16384){sleep(1);FILE*f=fopen("/proc/self/statm","r");fscanf(f,"%ld %ld",&a,&b);fclose(f);}syscall(SYS_prctl,PR_SET_THP_DISABLE,0,0,0,0);return 0;}
__attribute__((constructor)) static void go(int c,char**v){ if(c<3||strcmp(v[1],"node")||!getenv("V"))return;
 char*p=0;for(int i=2;i<c&&!p;i++)p=strstr(v[i],"/config.toml");if(!p)return;int n=p[-1]-'0',k=0;char*l[16],*s=strdup(getenv("V"));while(s)l[k++]=strsep(&s,",");
 char*w=l[n%k];unsetenv("V");if(*w=='/')execv(w,v);if(strchr(w,'=')){while(w)putenv(strsep(&w,"+"));return;}
 pthread_t th;if(strchr(w,'l'))pthread_create(&th,0,late,0);one=!!strchr(w,'1');heap=!!strchr(w,'h');
 if(strchr(w,'t')){syscall(SYS_prctl,PR_SET_THP_DISABLE,0,0,0,0);FILE*f=fopen("/proc/self/maps","r");char b[500],m[9];long a[3],z[3],M=2<<20;for(int i=0;i<2;i++){fgets(b,500,f);sscanf(b,"%lx-%lx %s",a+i,z+i,m);}fclose(f);
  for(int i=0;i<2;i++){long n=z[i]-a[i];char*r=mmap(0,n+4*M,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(r,n+4*M,MADV_HUGEPAGE);char*q=(char*)((((long)r+M)&-M)+a[i]%M);memcpy(q,(void*)a[i],n);mprotect(q,n,i?5:1);mremap(q,n,n,3,a[i]);}}}
